# Two shards' first uploads raced on one note

**Found by** an independent tester (a model), in a node's log.

**How it showed.** A new cluster's first upload failed once, and was repeated. No release had it.

**Cause.** Each shard notes the archive's identity on its own thread, and all wrote the same draft file.

**Fix.** A node writes one note at a time.

**Test.** `ArchiveUsesTest`.

**Cost.** None.
