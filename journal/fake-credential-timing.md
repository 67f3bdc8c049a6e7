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
