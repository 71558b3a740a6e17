# A revoked key got 403

**Found by** three independent testers, all models.

**How it showed.** A node that had missed a revocation and had no lease answered that key with 403 on routes beyond its role, in place of 401 or 503. Nothing was granted or recorded.

**Cause.** `Connection.identify` judged the role before it looked at the lease.

**Fix.** With no lease the key is looked for first, and its role is judged only if that succeeds. A connection remembers only retryable failures of a search, so that 403 stays with its request.

**Test.** `LateBodiesTest.aKeyThatCannotBeConfirmedIsNotJudgedByItsRole`.

**Cost.** With no lease, a 403 takes one search.
