# A returning node filled its own disk with a copy, and never rejoined

- **Found by** an independent tester (a model), on real nodes.
- **How it showed.** On disks that were 63% full, a follower returned after its peers had dropped the log that it lacked. It copied a
  checkpoint beside its outdated store until the disk was full. The partial copy stayed, so every later start failed too.
- **Cause.** Nothing asked for room before a copy, and nothing freed the outdated state or the partial copy.
- **Fix.** A transfer first reserves its size and an eighth in the node's `CopyBudget`. If that fails, the replica gives up its outdated
  state by the path of a damaged one: the leader reads its own files back, and confirms that it can do without the replica. A start on a full disk
  deletes a partial copy. The log that peers keep for a copy had no bound by the disk, and now takes at most half of what would be free without it.
- **What it will not do.** The outdated state is the only evidence that the group has lost none of this replica's entries. So it goes
  only if a hash in the checkpoint's manifest has shown that already. Otherwise the replica waits, and `status` says how much room it lacks.
- **Rejected.** A reserve of a tenth of the disk would have refused every small copy on a large, shared disk that is nearly full.
- **Tests.** `CopyRoomTest` and `CopyBudgetTest`.
- **Cost.** The leader reads its checkpoint once more before such a copy begins, and the shard has two copies of its older data until it ends.
