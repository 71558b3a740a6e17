# Small tables took huge pages that nothing counted

**Fixed.** **Found by** the fixer of hangs, a model, in [a long run](../memory-bounds.md#on-the-default-settings) of three nodes with 48 shards.

**How it showed.** A node that was sized for 4 GiB rose in steps to 2,662 MB within 16 minutes. Its stores counted 536 MB, and held about 1,270 MB.

**Cause.** A table's index took a chunk of 2 MB once it had 256 KB, and its rows did once they had 1 MB. The budgets count what is used. With 48 replicas, hundreds of tables are just beyond those sizes, and they all
get there at about the same time.

**Fix.** Both take chunks of 64 KB until they have 4 MB, so the unused end of a large chunk is at most a third of what a table holds. The same run then had 2,056 MB after 15 minutes, against 2,643.

**Cost.** The first 4 MB of a large table's rows are not on huge pages. That is on a payment's path, and was not measured alone.

**Test.** `MemtableTest.aMemtableTakesHugePagesOnlyBeyondAFewMegabytes`.
