# The steps after a loss could pay an order under two keys

**Found by** the independent tester, a model, on real nodes, for one key in 14,447.

**How it showed.** A key paid, and its caller never heard. A survivor that lacked it refused the key, so the caller paid under a new one. That survivor was lost for a rival that had the first payment.
The manual said to send the new key again, and not the refused one. Both then stood, and `verify` found nothing.

**Cause.** A forced quorum loses refusals too. The ledger keeps no trace of one that was lost.

**Fix.** The steps now say to look up each key that was refused in the lost time, and to leave out the replacement of one that has paid.

**Test.** `LostMajorityTest.aLookUpShowsThatAKeyHasPaidThoughALostSurvivorRefusedIt`.
