# No page took a recovery code after an interrupted sign-up

- **Found by:** a language model that tested the connectors.
- **Symptom:** Without `reset`, and with required `change` tickets, a user who had forgotten that password could never set one.
- **Cause:** The link's form asked for the code only after a first login.
- **Fix:** It offers the field when it finds that a password exists. `/request-reset` leads to the link's flow where `/recover` is
  refused.
- **Cost:** None.
- **Test:** `apps/login/test/strict-cluster.test.ts`, "asks for the recovery code of an interrupted sign-up whose password is
  forgotten".
- **Rerun:** The script looks for the field before the first submission. A copy that submits once first no longer shows the bug.
