# The caches of many replicas filled the heap

- **Found by** a developer, a model, while tracing a tester's lead that a process grew under load.
- **How it showed.** After 12 million plain payments, a node with 128 shards had 1.4 GB of live heap.
- **Cause.** Each replica kept 4 MB of log entries and 4 MB for its latest payments, however many replicas there were. Its list of debtors
  had no limit at all.
- **Fix.** The replicas of a node share an eighth of the heap for those caches, and it is divided again when one is opened or deleted. A
  replica remembers at most 2,000 debtors by name, and beyond that only their slots.
  A store lets go of the buffers that a page of large records needed.
- **Test.** `ManyShardsTest` and `RecentPaymentCacheTest`.
- **Cost.** With more than one replica for each 64 MB of heap, more success notices read the store, and a follower that lags is sooner
  served from the disk.
- **What stays.** Each replica still needs a few megabytes for its log's index and its own objects, so a count of shards
  that is too large for the heap is [refused](shards-outgrow-heap.md).
