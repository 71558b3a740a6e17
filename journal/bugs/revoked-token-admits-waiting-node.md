# A token admitted a node after its revocation

**Found by** an independent tester, a model.

**How it showed.** A join at a silent node's address waited two seconds for that node. The token was revoked meanwhile, and the join still got the
cluster's secrets.

**Cause.** The token was read only once, at the start.

**Fix.** It is read again before the map is changed, and after. A machine therefore gets the secrets only if it was in the map before the revocation.
Having a revocation raise the map's version was not needed for that.

**Test.** `JoiningTest.aTokenThatIsRevokedWhileItsJoinWaitsAdmitsNoNode`.

**Cost.** Two more reads of shard 0. If the revocation falls just around the change, the map lists a node that can never start, until it is drained or
ten minutes pass.
