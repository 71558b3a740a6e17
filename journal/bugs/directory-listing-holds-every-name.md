# A month of log in a directory archive ran the nodes out of heap

- **Found by** an independent tester (a model), on real nodes.
- **How it showed.** A shard's log folder has about 690,000 files after a month. Nodes with 1 GB of heap and three such shards exited with
  `OutOfMemoryError` after a restart.
- **Cause.** A listing of a range first collected and sorted the paths of the whole directory.
- **Fix.** The names are filtered as they arrive. A listing still reads the whole directory, so its time grows with it.
- **Test.** `DiskTest.aListingKeepsOnlyTheNamesThatAreWanted`. The crash itself was repeated only on real nodes.
