# The flash crowd on separate machines

## Questions

The flash crowd has only run at 300 logins/s on one machine, with an emulated network.

1. A tenth of it: what does each role cost with its mix, and what fails beside real loss, a pause and a killed relay? That sizes the full run.

## A tenth

Commit b08be85d, 20 million accounts, three nodes of 4 vCPUs per operator, 11 relays of 4 and 11 generators of 8. The delays are real: three regions are 15, 45 and 80 ms from
their relays, with 0.2% loss each way, and the relays have [the peak's round trips](peak-on-separate-machines.md#method) to the operators. One run each, and none had a wrong result or an excess guess.

| Run | Succeeded | p50, ms | p99 (limit 705, or 732 in the pause) | Typo's p99 |
|---|---|---|---|---|
| 5,000 logins/s | all | 626 | 930 | 930 |
| 10,000, before the pause | all | 638 | 968 | |
| The first 15 s of the pause | 99.56% | 763 | 6,476 | 10,012 over the run |
| Its next 15 s, after a relay's kill | 99.94% | 733 | 1,652 | |
| Another pause, without session checks | all | 719 | 1,410 | 10,012 |

| Per login with its share of the mix, us | Process | The machine's network | Packets |
|---|---|---|---|
| Node | 455 | 212 | 5.6 |
| Relay | 1,059 | 1,182 | 53 |
| Generator | 3,267 | 1,154 | 50 |

- The region at 80 ms had a p99 of 1,134 ms without any fault or overload. That suggests TCP's timeouts after a loss.
- In the pause, one node lost 1.3 cores to steal and shed 30%. Its range then needed operator 5, whose node shed 14%. A session check sent 3.3 datagrams, and more in the pause.

## Full size: questions

1. Does the whole flash crowd hold on the most machines that are available, 510 of 4 vCPUs? If not, which rate does?
2. With those nodes' spare capacity, is an operator current within 60 s after two minutes of 5,000 changes/s?
