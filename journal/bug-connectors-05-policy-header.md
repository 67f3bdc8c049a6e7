# The content security policy was too large, or blocked nodes

- **Found by:** a language model that tested the connectors, and again as connectors-08.
- **Symptom:** With 100 nodes nginx answered 502. Without the relay, the page could not reach nodes with IPv6 addresses or beyond 400
  bytes of added ones.
- **Cause:** The header listed all original nodes and only the newest added ones, and its grammar has no IPv6 addresses.
- **Fix:** Each page names every node in a `<meta>` policy, which has no size limit. The header repeats the list up to 1,500 bytes, and
  allows `https:` beyond that; a browser enforces both. IPv6 addresses make the page allow `https:` only if three operators list one.
- **Cost:** About 30 bytes per node in each page. With one or two operators on IPv6 addresses and the relay down, the page cannot reach those
  (`scripts/known-issues/login/ipv6-node-not-in-policy.mjs`). A policy's grammar can allow such an address only together with all hosts.
- **Test:** `apps/login/test/cluster-updates.test.ts`, "lets no single operator open the page's content security policy to all hosts" and
  "names every valid address, and allows HTTPS only if three operators need it".
- **Wrong guess:** The first fix allowed `https:` for any IPv6 address or long list. One operator could then open the policy to all hosts.
  It also handled underscores in host names, which `cluster.json` cannot have.
