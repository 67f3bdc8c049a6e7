# A thief with a fast clock defeated every reset by ticket

**Found by** a language model that tested the clients.

**How it showed.** A thief whose clock was 0.9 s fast kept resetting. The owner's four tickets were all voided within 0.1 s.

**Cause.** A write voids the tickets of up to one second ahead, and the client fetched each further ticket at once.

**Fix.** It fetches the second ticket at once, the third after 1.25 s and the fourth after another 2.5 s.

**Cost.** A contested reset takes up to 3.75 s longer. A timeout that is too short for a wait ends the retries.

**Test.** `ticket_wins_against_a_thief_whose_clock_is_fast`. The reproduction no longer shows the bug.
