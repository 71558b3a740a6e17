# `cluster archive` did not wait for a location that had been the archive before

**Found by** an independent tester, a model.

**How it showed.** It exited with 0 with none of three volumes copied, and with an archive that ended at the first move.

**Cause.** Any restorable time counted, and the status left out the volumes of nodes that still named the former location.

**Fix.** It waits for a ledger time after the change, and such nodes count as having their history elsewhere. It ends with an error if a volume is damaged, where it used to wait for ever.

**Tests.** `ArchiveProgressTest`.

**Cost.** The command takes up to 5 s longer, and needs every shard to answer.
