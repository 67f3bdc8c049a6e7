# The baseline

The tag `baseline` is commit `30219a9`: the first at which the demo and the load generator both worked.
Later speed work is measured against it. It uses the portable cryptography back end on every processor.

## Method

One otherwise idle virtual machine with 32 AMD EPYC vCPUs and no AVX-512 IFMA ran five nodes and the
generator over loopback. Each of three runs created a new cluster:

    splitpass dev --dir DIR --argon2 minimal
    splitpass-bench preload --accounts 5000 --seed 2
    splitpass-bench preload --accounts 100000 --seed 1 --bulk
    splitpass-bench load --accounts 100000 --seed 1 --rate RATE --change-rate RATE/50 --duration 10 --connections MODE

The baseline's generator uses one thread for each 200 operations per second. Node CPU is the five nodes' user
and system time during the `load` command, divided by five and by the scheduled logins.

## Figures

All three runs are shown. No run had a wrong result or a violation.

| Load | Logins that succeeded | p50, ms | p99, ms | Generator CPU per login, us | Node CPU per login, us |
|---|---|---|---|---|---|
| 1,000/s, fresh | 10,000 of 10,000 each | 930, 169, 545 | 1,824, 1,047, 1,526 | 6,434, 5,936, 6,168 | 1,425, 1,287, 1,341 |
| 5,000/s, reused | 32,244, 36,072, 32,306 of 50,000 | 2,359, 2,013, 2,454 | infinite | overloaded | overloaded |
| 5,000/s, fresh | 30,114, 32,570, 32,092 of 50,000 | 2,764, 2,406, 2,454 | infinite | overloaded | overloaded |

Preload through the client took 2.0 to 2.3 s for 5,000 accounts, and `--bulk` 9.2 to 9.7 s for 100,000.

The baseline therefore missed 5,000 logins/s on this machine, at about 3,200. Its first profile showed a defect
that nobody had looked for: `rcgen` generates P-384 keys by default, while the comments and every estimate
assumed P-256, and the two P-384 verifications per handshake were over a third of the client's time.
[load-generator.md](load-generator.md) has the changes since.
