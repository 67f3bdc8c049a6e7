# One operator's unanswered names blocked the application's own lookups

- **Found by:** a language model that tested the clients.
- **Symptom:** An operator with eight host names was down, and its name server silent. A fifth of the login service's logins failed, because
  it could not look up its database's name.
- **Cause:** [The first fix](bug-clients-15-name-server-outage.md) allowed one `dns.lookup` per name, but Node.js runs two in the whole process.
- **Fix:** The package runs one at a time. Of the waiting names, the one whose direct query ended soonest goes first.
- **Cost:** A name that only the system's resolver knows, as from `/etc/hosts`, can wait for one unanswered lookup at its first use.
- **Test:** `sdk/test/network.test.js`, "unanswered names leave a thread to the application, and an answered one goes first". Its mock now ends
  each lookup with its test, since one that never ends would block the later tests.
