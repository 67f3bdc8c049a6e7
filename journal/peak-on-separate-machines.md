# The peak on separate machines, after the collapse

## Questions

[The first table](where-the-time-goes.md) shows a collapse that one machine cannot: its network costs almost nothing per packet and connection, and none of
its nodes is slower than the others.

1. One sixth of the peak on five nodes of 4 vCPUs: does `splitpass-bench run` work on separate machines, and what does a login cost a node, a relay and a
   generator there? That sizes the full run.
2. Does the peak hold on 24 vCPUs per operator with the nearest one paused, by datagram and through relays, and with two starved nodes in one range?
