# `node backup` reported a backup that only the node could see

- **Found by:** a language model that tested the operator's tools.
- **Symptom:** Under the shipped systemd unit, `node backup /var/tmp/backup` printed "Wrote". The path did not exist, and systemd deletes the
  real copy when the service stops.
- **Cause:** The node resolves the path, under `PrivateTmp`, and the command never looked at it.
- **Fix:** The command fails unless it sees a complete backup at the destination.
- **Cost:** The command must run where it can read the destination. The node's own copy stays until the service stops.
- **Test:** `local_commands::backup_fails_if_its_path_names_another_directory_at_the_node`.
