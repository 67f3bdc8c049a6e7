# An argument that did not parse gave no JSON

**Found by** a language model that tested the connectors (also NS3).

**How it showed.** `login alice --nonce 00 --json` printed nothing on standard output.

**Cause.** The argument parser exited before the command ran.

**Fix.** If the arguments name a client command and `--json`, the parser's error is printed as `invalid_input`.

**Cost.** None.

**Test.** `argument_that_does_not_parse_gives_json`, which was not run before the fix. The reproduction now prints JSON.
