# Replicas that shared a wrong row overwrote the sound one

**Found by** the developers, who had listed it as a known issue.

**How it showed.** A shard had stopped over a wrong row. Its sound replica came back after the log that it needed had gone, and was rebuilt from the others.

**Cause.** A replica served its checkpoint whatever it knew against it.

**Fix.** A replica serves none while a write may have used a wrong row. It stores that in a file, which goes once its writes are vouched for. Its copy may lead next, and have found nothing yet.
So a leader with unconfirmed writes and no proof is not copied either, until its check has ended or another replica has confirmed it. A lone voter overwrites no voter, and is exempt.

We first thought that the second rule made the file needless. But a leader that cannot commit without the returning replica cannot check its rows, so the rule would stop a sound shard for good. It now holds only for a leader that serves.

**Test.** `UntriedRowsTest.aSoundReplicaThatReturnsLateIsNotOverwrittenByTheWrongRow`, with and without an archive, and with one or both of the others restarting beside it. It then forces the sound replica.

**Cost.** Such a leader's copy begins after its full check, and no longer beside it. The shard answers 503 during that check in any case.

**What is left.** A copy that has never led has no finding. If it is elected by the sound replica alone, it still overwrites that one.
