# A forced quorum lost a refund that had waited for its charge

**Symptom.** A refund came before the lost time, and waited. Its charge's event came within the lost time. Sending that time's events again left the refund unapplied, at times with no exception.
An independent check with real nodes found 9 and 10 of 300 payments wrong. No release had the bug.

**Cause.** The file [moved to its payment's rows](../charge-files.md), and the index then dropped its copy to save space. So a write in the lost time held the only record of an earlier event.

**Fix.** The index keeps that copy for good. `OpenFileTest.aRefundThatHadWaitedIsAppliedAgainThoughThePaymentsShardHasLostTheMove` covers it.
