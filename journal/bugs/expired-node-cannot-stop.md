# `can-stop` refused the very node whose certificate had expired

**Found by** the developers, who had listed it with no test.

**How it showed.** A node's certificate expired, and its connections lived on. Another node restarted, and could not connect to it. `cluster can-stop` then refused the expired node, which needed a restart to be renewed.

**Cause.** Of two followers that do not hear each other, the one with the lower number counted. And where the expired node led, the restarted one could not catch up at all.

**Fix.** Of two such followers, the one without a problem counts. A node whose certificate has expired hands its shards over, and is not offered any.

**Test.** `StopCheckTest.aNodeWhoseCertificateHasExpiredCanStopThoughAnotherHasRestarted`, for the first. The handover was shown only by a script on real nodes, in which each shard lacked a replica before the fix.

**Cost.** If every certificate has expired, no node hands over before it stops.
