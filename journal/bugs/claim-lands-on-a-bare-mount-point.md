# A takeover's claim landed on a bare mount point

**Found by** a tester, a model, on real processes.

**How it showed.** The archive was unmounted during a takeover's first wait, and was back during its second. The mount point held an empty `cluster-ID/claims`, which an earlier write had made there. The takeover succeeded with no
claim in the real archive, and both clusters paid for good. 0.7.0 refused in the same story, because it took any change of the logs' ends for an upload, and the shared fence counts only growth.

**Fix.** A cluster's folder that holds nothing but claims is no archive, and the last watch must find the fence's own claim in every archive to which it was written. Demanding the origin was dropped, since an archive may have lost it.

**Tests.** The last two in `FenceTest`.
