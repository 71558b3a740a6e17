# A restore forgot a successor's revocation

**Found by** an independent tester, a model, on real processes.

**How it showed.** B took over from A with another archive, and revoked a key. After a second takeover from A's archive, the key was merely off, and could be turned on.

**Cause.** The search for revocations followed notes of moves, but not claims.

**Fix.** It follows both, for copies too, and warns of an archive that it cannot read.

**Test.** `RevocationsTest.aClaimLeadsToTheRevocationsOfTheClusterThatTookOver`, which failed first.

**Cost.** One listing for each cluster, and one read for each claim.
