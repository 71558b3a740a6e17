# The manual had no step for holds that expire around a restore

**Found by** the tester of the operator's tools, a model.

**How it showed.** Requests that had succeeded were sent again after a restore, as the manual says. A capture got 503 and then `hold_ended`, since its hold's `expires` had passed in the outage.
A payment got 402, since a hold that had expired before it was sent again too, and kept the funds anew.

**Cause.** The manual said that lost requests are applied, and did not allow for the rules of holds. The ledger cannot tell a resent capture from a late one, which it must refuse.

**Fix.** Only [the manual](../../docs/operating/backup.md#sending-requests-again) has changed. It says which holds to leave out, and how to replace such a capture. The ledger's answers are the same.

**Test.** None.

**Cost.** The operator has to replace each such capture.
