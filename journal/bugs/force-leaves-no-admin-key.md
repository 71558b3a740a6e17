# A forced quorum can leave a cluster with no admin key

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The root key was replaced while a node of shard 0 was down, and that node was then forced. Another shard remembered the
  revocation, the new key was lost, and no page gave a way back in.
- **Cause.** A forced quorum may lose any write, and a key's creation is one. Nothing but the nodes' own files can vouch for an operator
  then.
- **What was done.** Revoking the root key is no longer acknowledged while a node is down. The manual says how to give the nodes a new root key, and a
  lost revocation is recorded again even if it is that of the last admin key. Bringing the old root key back would have undone a revocation.
- **Fix.** A new admin key is copied to every shard that answers (`SpareKeys`). A review that has recovered every revocation puts back those that shard 0 has lost and
  that no list names. At first a shard that was added later got the revocations and not the keys, as the tester of this fix found. It now gets the keys first.
- **Where too few shards can vouch,** every old key may have been revoked, so only a new one is safe. `force-quorum` makes one, prints it and leaves its hash in the survivor's
  directory (`Rescue`). The review adds it if no admin key is left. It serves that forced quorum only. Whoever can give the order can already write the node's files, so it grants nothing new.
  The survivor's own callers reach shard 0 before the map's recovery ends, so the hash is handed over before that begins.
- **A wrong answer on the way.** A key that the review was about to put back got 401 until then. A node now makes sure of the review before each read of the keys.
- **Test.** `AdminKeyAfterLossTest.anAdminKeyWorksAfterTheReplacementOfRootIsLost`, `aShardThatIsAddedLaterGivesTheAdminKeyBack`, `noLostAdminKeyIsPutBackIfItsRevocationMayBeLostToo` and
  `anAdminKeyWorksThoughRootIsRevokedAndEveryShardWasForced`; `MapRecoveryTest` and `RescueKeyTest`.
- **Cost.** One write on each shard for a new admin key. The first use of a new key on a node waits for three reads of shard 0 in place of one.
