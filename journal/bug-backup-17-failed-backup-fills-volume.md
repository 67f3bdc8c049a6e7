# A failed backup left the volume full

Found by a language model that tested backups and restores.

**Symptom.** A backup that did not fit stayed on the data volume, and the node stopped serving.

**Cause.** The backup neither looked at the free space nor deleted its files after an error.

**Fix.** Before each transaction it requires 256 MiB to remain free, or a sixteenth of a smaller volume. After any error it deletes what it
wrote.

**Cost.** The reserve also applies to a volume that holds only backups. A backup that a crash interrupts stays until it is repeated.

**Tests.** `backup_stops_before_it_fills_its_volume` and `failed_backup_leaves_nothing_behind` failed before. The script no longer shows the
bug.

**Later runs.** With 0.3.0, 0.4.0 and 0.4.1 the script exited with 1, and with the latter two its control did as well. The failed backup had left nothing, and 18 MB were free. The script's load then grew the node's own log
to 30 MB, which filled the 55 MB volume.
