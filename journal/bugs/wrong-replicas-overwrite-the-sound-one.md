# Replicas that shared a wrong row overwrote the sound one

**Found by** the developers, who had listed it as a known issue.

**How it showed.** A shard had stopped over a wrong row. Its sound replica came back after the log that it needed had gone, and was rebuilt from the others.

**Cause.** A replica served its checkpoint whatever it knew against it.

**Fix.** A replica serves none while a write may have used a wrong row. We first meant to store the finding, for a leader that restarts. But its copy may lead next, and has found nothing yet.
Each checkpoint already records that it has unconfirmed writes and no proof, so such a state is not copied until its check has ended or another replica has confirmed it. A lone voter overwrites no voter, and is exempt.

**Test.** `UntriedRowsTest.aSoundReplicaThatReturnsLateIsNotOverwrittenByTheWrongRow`, with and without an archive, and with all nodes starting at once. It then forces the sound replica.

**Cost.** Such a leader's copy begins after its full check, and no longer beside it. The shard answers 503 during that check in any case.
