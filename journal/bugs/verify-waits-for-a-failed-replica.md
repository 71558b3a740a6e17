# `verify` waited for ever for a replica that had failed

**How it showed.** On a crowded machine, `EvictedHistoryTest` met its limit of ten minutes in `verify --history` of a damaged volume, while the nodes were idle. Verifications run one at a time, so that node would have run no other.

**Cause.** It was found by reading, since the nodes had gone before their threads were dumped. A step notes its failure, and then that it has ended. A replica that was asked between the two said that it had failed and was busy.
The verification asks no failed replica again, and waits until none is busy.

**Fix.** A replica that has failed is never busy, whichever release reports it. Its failure is also read before its findings, so that its last report has them all.

**Test.** `InspectionTest` pins that rule. No test forces the race itself.
