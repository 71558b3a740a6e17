# Replicas that shared a wrong row overwrote the sound one

**Found by** the developers, who had listed it as a known issue.

**How it showed.** A shard had stopped over a wrong row. Its sound replica came back after the log that it needed had gone, and was rebuilt from the others.

**Cause.** A replica served its checkpoint whatever it knew against it.

**Fix.** A replica serves none while a write may have used a wrong row. It stores that in a file, which goes once its writes are vouched for. Its copy may lead next, and have found nothing yet.
So a leader with unconfirmed writes and no proof is not copied either, until its check has ended or another replica has confirmed it. A lone voter overwrites no voter, and is exempt.

We first thought that the second rule made the file needless. But a leader that cannot commit without the returning replica cannot check its rows, so the rule would stop a sound shard for good. It now holds only for a leader that serves.

**Test.** `UntriedRowsTest.aSoundReplicaThatReturnsLateIsNotOverwrittenByTheWrongRow`, with and without an archive, and with one or both of the others restarting beside it. It then forces the sound replica.

**Cost.** Such a leader's copy begins after its full check, and no longer beside it. The shard answers 503 during that check in any case.

**A gap in the fix.** A copy that had never led had no finding. If the sound replica alone elected it, it could not serve, so nothing made it check its rows, and it overwrote that replica. The developers found
this by reading. Nothing in a check needs a quorum: it had only shared the rule for local reads. A replica that is asked for a copy now checks its rows in any phase (`Replica.inspect`), and one that does
not lead is copied only if it finds nothing. Its unconfirmed writes do not decide, since one may be waiting in its log. The rule holds for a follower too, since a copy goes on from its first source after a restart.

`UntriedRowsTest.norByACopyThatHasNeverLedAndWhichItAloneElects` failed first, and `aSoundCopyThatHasNeverLedIsCopiedOnceItHasCheckedItsRows` is its control. Our first four scripts passed with no fix, since the copy
still had the log that the sound replica needed. Only the control showed that.

It costs a full check before a copy from a replica that has no proof and does not lead. If that check finds a wrong row, and the shard needs the copy, it waits for another replica or an operator.
A replica with a damaged file is exempt, since it may be unable to check.
