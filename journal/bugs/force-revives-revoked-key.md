# A forced quorum brought a revoked API key back

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A key was revoked while one of three nodes was down. The other two were lost, the survivor was forced, and the key paid
  an account out.
- **Cause.** Lost revocations were recovered only from other shards' lists. With one shard there is none, and shards on the same nodes lose
  the same.
- **Fix.** A node reads each shard's count of forced quorums with its list. A forced shard gives it no lease until the keys have been
  reviewed and it has read them. The review recovers the revocations from a quorum of lists that were never forced, or else turns the keys
  off, as a restore does. A node also keeps every revocation that it has seen, which covers the root key.
- **Test.** `KeysAfterLossTest`.
- **Cost.** After shard 0 is forced in a small cluster, every key but root gets 401 until an admin turns it on. If root was revoked, the
  operator must give the nodes a new one. A node that restarts while shard 0 is down gets no lease from shards that were ever forced. Each
  read of a list has a second small query.
- **Later.** 0.6.0 also reviews a quorum that an earlier release forced [and repaired](first-review-misses-force.md), and turns [root](root-revoked-for-good-returns.md) off too.
