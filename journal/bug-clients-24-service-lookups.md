# An unanswered name of an application or the mail server failed the login service's logins

- **Found by:** a language model that tested the clients and the login service.
- **Symptom:** While one application's name server was silent, 25 of 32 logins failed, and no other application got its logout notices. The mail server's name did the same.
- **Cause:** [The earlier fix](bug-clients-19-lookups-starve-the-application.md) covered only the SDK's names. Each notice and each mail connection started a `dns.lookup`, which no
  timeout cancels, and the database's lookups waited behind them.
- **Fix:** Notices, the relay and mail use the SDK's resolver, which the package now exports as `lookUpAddresses`.
- **Cost:** The service depends on `undici`, because Node.js's `fetch` takes no `lookup`.
- **Test:** `apps/login/test/name-lookups.test.ts` counted 10 lookups before the fix.
- **A regression of the fix:** Another language model found that `localAddress` or `connectionTimeout=0` in `mail.url` then stopped all mail. With a local address, Node.js
  asks the lookup for one address, and it returned a list. The test is `mail.test.ts`, "sends to a host name with the connection options of mail.url".
- **Rejected:** Replacing `dns.lookup` in the whole process. The database could then get an outdated address, or one from DNS that `/etc/hosts` overrides, and its connection may have no TLS.
