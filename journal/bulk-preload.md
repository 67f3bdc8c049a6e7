# Preloading 40 million accounts

Registration through the client is an authorization and a Paxos instance at five operators. On one machine with
32 vCPUs and no IFMA that ran the nodes too, it gave 2,200 to 2,600 accounts/s (six runs of 5,000): hours for 40 million.

`preload --bulk` deals the same credential, signs the commit certificate with three operators' keys, and offers
batches of 1,024 to the peer ports. Nodes treat them as repairs: they verify each certificate and open their share, so
no import path exists that could skip a check. The same machine then gave 10,300 to 10,900 accounts/s (six runs of
100,000). A busy machine with IFMA gave 21,000/s for 400,000 accounts and ten nodes, with 0.3 ms of generator CPU per account.

These were only reasoned about:

- **Writing data directories offline** would be faster, but needs a second writer of the storage format.
- **Reusing one credential** is impossible, because sealed shares are bound to the account, and would not be real data.
- **Order.** A shard is a range of account identifiers, not of indices, and is sent in ascending order, so that a node
  appends to few B-tree leaves. For that every shard hashes all usernames. Random order was not timed.
- **Resuming** asks the nodes which accounts they hold. A progress file would be lost with its machine, and counts per
  partition are wrong once another seed or a run's own accounts share the cluster. Dealing is deterministic, so a
  record that only some operators got is sent again byte for byte and is not a conflict.
