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
refusal to a fixed time would hide it; that was not built.

## After the change to AWS-LC

The two no longer cost the same. Means of 200,000 calls in a release build, three runs each:

| ChaCha20-Poly1305 | Decrypting a real share | Deriving a fake one |
|---|---|---|
| RustCrypto | 2.90, 2.86, 2.71 us | 2.70, 2.70, 2.28 us |
| AWS-LC | 0.93, 0.92, 0.91 us | 2.35, 2.37, 2.35 us |

A reservation now does this work too, so its samples are unlimited. The gap has the opposite sign of the record's read;
their sum was not measured.
