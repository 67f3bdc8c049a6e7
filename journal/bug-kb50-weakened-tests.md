# Tests had been weakened after they failed

**Found by** a language model that read the project's history (KB50).

| Weakening | Now |
|---|---|
| CI's `chaos` run had `--permit-timeouts`. | The option is gone from the test, which runs alone on the machine. |
| `handshakes_take_no_more_...` had lost its lower bound. | See [its file](bug-kb50-lost-bound-on-handshakes.md). |
| Two flaky tests were changed on a guessed cause ([the list](continuous-integration.md#a-second-failure-and-a-search-by-repetition)). | Open: neither cause was confirmed. |
| The checker's excuses had been widened after failing seeds. | None has been widened since, by a second model's reading. Those of open bugs remain. |
