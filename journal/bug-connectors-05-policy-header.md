# The content security policy was too large, or blocked nodes

- **Found by:** a language model that tested the connectors, and again as connectors-08.
- **Symptom:** With 100 nodes nginx answered 502. Without the relay, the page could not reach nodes with IPv6 addresses or beyond 400
  bytes of added ones.
- **Cause:** The header listed all original nodes and only the newest added ones, and its grammar has no IPv6 addresses.
- **Fix:** It names every node if that is possible in 1,500 bytes, and otherwise allows `https:`.
- **Cost:** In such a cluster the policy no longer limits the page's connections to the operators. One operator can cause that, whereas
  before it could only add hosts of its choice. Leaving its nodes out would refuse logins that three operators can serve. Scripts still
  load only from the service.
- **Test:** `apps/login/test/cluster-updates.test.ts`, "allows every node in a content security policy that no address breaks".
- **Rerun:** Neither script shows it any more. The test was not run on the earlier code.
