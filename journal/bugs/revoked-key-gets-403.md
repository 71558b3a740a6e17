# A revoked key can get 403

**Open. Found by** three independent testers, all models.

**How it showed.** A node that had missed a revocation and had no lease answered that key with 403 on routes beyond its role, in place of 401 or 503. Nothing was granted or recorded.

**Cause.** `Connection.identify` judges the role before it looks at the lease.

**Fix.** None was tried. A connection remembers a failed search for the key's other requests, so a 403 from that search would have to be kept out of that memory.

**Test.** `LateBodiesTest.aKeyThatCannotBeConfirmedIsNotJudgedByItsRole` is expected to fail.
