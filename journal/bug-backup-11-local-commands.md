# `node reload` failed behind a proxy, or with an expired certificate

**Found by** two language models, which tested backups (backup/11) and key rotation (keys/14).

**Symptom.** With `HTTPS_PROXY`, `node reload` and `node backup` asked the proxy for 0.0.0.0. After the node's certificate had expired, `node reload` could
not load the renewed one.

**Cause.** Both commands connected to their own node as to a peer.

**Fix.** They connect directly, and accept any certificate that the operator has issued, also an expired one or one under a retired root. The node still
requires a valid certificate of the command.

**Cost.** None.

**Tests.** `reload_and_backup_bypass_the_proxy_for_peers` and `reload_replaces_an_expired_certificate` failed before the fix. Neither reproduction shows
the bug any more.
