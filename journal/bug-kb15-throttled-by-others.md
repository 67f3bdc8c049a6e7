# Others' wrong passwords throttle the owner's devices

**Found by** language models, in the simulator and on the real programs.

## After a new recovery code

**Cause.** That write drew a new device key, although it keeps the password. The owner's other devices then had an old key, and six guesses locked them out.

**Fix.** It keeps the key. A device that lacks the current one learns it from the write's login, deals again and logs in a second time. A thief's key stays valid as
it does without the write, so the guess bound is the same.

**Cost.** Two more Argon2id runs on such a device. Clients of earlier releases still replace the key. Their password change also takes an
unchanged key to mean an unchanged code: if it loses a race to a new code while its device has an unconfirmed one, that device goes on showing the replaced code. This
release's change had the same rule, which a test caught, and now relies on the inherited key alone.

**Test.** `new_recovery_code_keeps_the_device_key_of_the_other_devices`.

## What has no fix

**A client from before 0.3.0** wraps a new device key under the new credential's export key, which no node has, so no node can keep the old one. Nothing was tried, and no expected failure shows it.

**A new device** has nothing that a botnet lacks, except the password, and an operator cannot tell a blinded password from a guess. Any entry that is held for it is one
that the botnet takes. A ticket or the recovery code is that difference.

**After a change or a reset**, the other device holds the same old key as the thief whom the write should shut out. [attempts-across-versions.md](attempts-across-versions.md) lists
the options. One more was considered: a change could keep the key on request. That leaves the thief the owner's part, with which it locks out every device, so it is no safe default.

`new_device_logs_in_after_six_wrong_passwords` and `other_device_logs_in_after_six_wrong_passwords_and_a_change` are the expected failures.
