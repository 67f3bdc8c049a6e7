# A relay's packets at full size

## Problem

Through 25 relays the peak collapsed. At 10,000 logins/s a relay spent 1,440 us on a login, and its machine's network 2,840, which charges by the packet. A link's datagram held 1.5 packets, and 8 to 31% of the packets
were repeated. The target of 64 vCPUs leaves 2,100 us for both.

Each relay had 400 logins/s and 40 links, so a link had 50 logins/s, and batches 4 ms apart stayed nearly empty. Probes alone were 400 datagrams a second, one per login.

## Method

One relay on one core, and five nodes behind a throwaway UDP proxy with round trips of 8, 20, 35, 50 and 110 ms, which also dropped what exceeded a given MTU. Clients of 0.4.1 made 400 logins/s on new
TLS connections. Other jobs kept the machine's load average near 80, so only counts are reliable. One run of 10 s each:

| Relay | MTU | Link datagrams per login, both ways | TCP segments | CPU, us |
|---|---|---|---|---|
| 0.4.1 | 1,500 | 10.3 | 18.0 | 817 |
| Fewer probes, and the path's datagram size | 1,500 | 8.9 | 18.2 | 835 |
| The same | 9,000 | 4.5 | 18.3 | 786 |

## Changes

**The URL names a range of accounts.** A relay then has 5 busy links in place of 40. A path would need a load balancer that terminates TLS, and so moves the largest cost there. `{range}` may
therefore stand in the host name too. The digit is drawn among the partitions with the same five owners. The first partition of the range would have been simpler, but the balancer's table would
change with each resharding. The account's own digit would tell the relay more than the nodes' identifiers do, and would put a busy account on one relay.

Without ranges but with one node per operator, which is what they give, three relays of 4 vCPUs on separate machines carried 5,000 logins/s with a p99 of 219 ms beside a paused operator. A login took 655 us
in the relay and 710 in its network, and a datagram held 3.6 packets.

**Datagrams are as large as the path allows.** A finish's reply has 635 bytes, so two never fit 1,200. A busy link tests 1,452 and 8,452 bytes once a second, as in RFC 8899. The
node pads its welcome to the probe's length, which proves both directions and amplifies nothing. A node of 0.4.1 drops such a probe, so its link stays at 1,200. Only
the first step applies across the internet.

**Replies replace probes.** A link probes once a second, and five times only while its packets get no reply. A paused node counts as down 200 ms later than before.

**A link repeats only what the quorum needs,** and waits longer while its node is slow.

| Option | Result |
|---|---|
| Repeat while the request waits, as in 0.4.1 | A first round repeats a near operator's late packet although three others are due. |
| The quorum's rule, and one repetition per 32 replies | In an overload 368 of a link's 883 packets a second were still copies. They were the client's: it posts its packets again after each partial response. The budget would also have run out at 3% loss. |
| **The quorum's rule, and a timeout that follows the node's reply time,** for the client's copies too | Shipped |

**A silent round ends after 3 s, not 4.** A client takes a request for lost after 3.3 s, and then opens a second connection.

**A slow relay's excess goes to the next.** At full size, 16 relays of 4 vCPUs with fixed ranges served 99.69% of the peak. A login took 610 us in the relay and 718 in its network. One relay lost 1.27 cores to steal,
never caught up, and gave its ranges a p99 of 7 to 10 s. The other regions had 283 to 295 ms. So ranges need a balancer with bounded loads, and the generator's now passes a relay that has 1.25 times the mean of the requests in progress.

## An overload behind a relay

`scripts/measure-overload --transport relay --node-percent 25`, once, with five nodes on one core of a busy machine, the relay on another and the generators on two. The search found a capacity of 200 logins/s.

| Load | Goodput | Returning devices | Latency 12 s after the overload | Connections per operation |
|---|---|---|---|---|
| Three times | 119%, so the search understated the capacity | All logged in | Not normal; the target is 3 s | 2.8 |
| Ten times | 18% | 72% | Not normal | 2.3 |

In the second run the generators lagged by 6 s, so it shows neither a pass nor the system's limit. The cause of the extra connections and of the slow recovery was not isolated. An overload of the relay itself was not measured again.

## What remains

On a link that uses HTTPS, a write's first half is a request without a reply. The node ends it with an error after a delay, and the relay counts it as `unreachable`. The write is not affected.

TCP is now most of the packets: 16 segments on loopback, and about 25 per connection between machines, where most bodies take two segments and delayed acknowledgements expire.

| Not built | Why not |
|---|---|
| Send the late operators a password proof in the second request, and no third request | It would save about five segments. But that proof is not acknowledged in time, and does not mark the attempt as confirmed, so it changes how entries leave the guess limit. |
| A Rust client that merges `Finished` with its request, and delays its acknowledgements | Three segments, but the load generator would no longer stand for a browser. |
| Refuse at once in place of queueing | Accepting and resetting [cost two thirds of the goodput](relay-overload.md#options). |
| Session tickets | A client rarely returns to one relay, and the key exchange remains. |
