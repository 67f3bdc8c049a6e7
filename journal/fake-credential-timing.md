# Timing of real and unknown accounts

## Problem

A start for a real account reads a record and decrypts a share. One for an unknown account derives a fake
credential. A difference in time tells an outsider which accounts exist.

## Options

`cargo bench -p splitpass-sim --bench login -- requests` interleaves both kinds on a store with a million
accounts, without the evaluation, which is the same for both. Medians of two alternating runs on a loaded
machine:

| Option | Real | Unknown | Difference |
|---|---|---|---|
| Both derive a fake credential, and unknown accounts also encrypt a dummy share | 22.1, 23.4 us | 20.6, 21.8 us | 1.5, 1.6 us |
| **Each does only its own work** (chosen) | 21.5, 19.9 us | 20.0, 18.5 us | 1.4, 1.4 us |

The expectation was that dropping the dummy work would also close the gap, because a derivation seemed
costlier than a decryption. They cost the same, and the gap is the record's read: a throttled start, which
does neither, differs by 0.5 to 0.6 us in both versions. The dummy work bought nothing, so it is gone.

An evaluated start also waits for a disk sync, and an account allows only eight an hour. Throttled starts are
unlimited, so a client close to the node could average out the remaining half microsecond. Delaying every
refusal to a fixed time would hide it; the last section does that.

## After the change to AWS-LC

The two no longer cost the same. Means of 200,000 calls in a release build, three runs each:

| ChaCha20-Poly1305 | Decrypting a real share | Deriving a fake one |
|---|---|---|
| RustCrypto | 2.90, 2.86, 2.71 us | 2.70, 2.70, 2.28 us |
| AWS-LC | 0.93, 0.92, 0.91 us | 2.35, 2.37, 2.35 us |

A reservation now does this work too, so its samples are unlimited. The gap has the opposite sign of the record's read;
their sum was not measured.

## A fixed reply time

The leak was measurable from outside. One connection on loopback sent starts for 40 real and 40 unknown accounts in random order
for 40 s. To test each mechanism beyond the noise, a second build spun for 50 us after reading a real record. Cells give the
difference of the medians in microseconds, real minus unknown, with its standard error.

| Option | Throttled | Reserved | Throttled, 50 us added | Reserved, 50 us added |
|---|---|---|---|---|
| No delay | 0.64 (0.06) | -0.99 (0.07) | 53.7 (0.1) | 52.2 (0.1) |
| `tokio::time::sleep_until` 1 ms after the request | 1.1 (1.4) | -3.7 (1.7) | 48.5 (1.6) | 45.2 (1.7) |
| **A blocking thread sleeps until then** (chosen) | -0.8 (0.8) | -0.1 (1.1) | 0.7 (1.0) | 0.8 (1.1) |

The obvious fix hides nothing. An idle tokio worker passes a whole number of milliseconds to `epoll_wait`, counted from the end of
the work, so the work's duration survives. Without the added 50 us, its noise would have looked like success.

The first version (`f4b13ed`, which the table measures) delayed replies in the HTTP layer, and assumed that the guess limit bounds
the samples of evaluations. A review showed that a repeated `KE1` is evaluated without limit, and that forwarding could use up the
millisecond. The owning node now pads the work itself: before it records a repeated attempt, and before it returns a reservation, a
refusal of a start, or a refusal of a reset. A first evaluation is not padded. Equalizing the work was rejected by reasoning: it costs every login 2.4 us, and leaves
the record's read. Random delays only raise the number of samples.

The final placement was not measured again; `starts_that_cost_no_guess_take_at_least_a_millisecond` fails without it. Some paths
remain unpadded, and the threat model lists them. Padding before a wait for room would be one line, but gains nothing while a start
with `sync` offers the same samples through its peers' reads.

The padding is not free. At 1,800 throttled starts a second, a node spent 217, 199 and 221 us on each, against 126, 78 and 70 without
it. That is still below a start for an unknown name, which an attacker can choose instead. One timer thread for all paddings
should cost less, and was not built.
