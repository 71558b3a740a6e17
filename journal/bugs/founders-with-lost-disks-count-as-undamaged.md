# Two founders that had lost their disks counted as undamaged

**Found by** an independent tester (a model).

**How it showed.** One pod was down while the other two took 20 payments. Those two then got empty volumes within the first hour, and the third
returned. The shard elected the third, and served without the payments. `status` listed no problem and no step.

**Cause.** The two pods unpacked their first records again. Such a replica is unsure but not damaged, and all the voters together are a quorum if most
are undamaged. Copying `init`'s `data/` a second time did the same.

**Fix.** Unsure founders all vote in their first election, and sync that. So one that is still in its first term and hears of a leader, by an append or by
a candidate's log, has forgotten its vote. It marks itself as damaged. It no longer takes a term from the answer to a pre-vote, which would hide that.

Marking every founder that meets a later log would have been simpler, and wrong. A first leader that dies before its first entry reaches anybody would
leave two damaged replicas, and a new cluster would need a forced quorum.

**Cost.** No format changes. If a shard is added and one founder starts late and unsure, it is called damaged until it has caught up.

**Test.** `SecondFoundingTest`.

**A gap in the fix.** A second tester, a model, lost 20 of 20 payments with a third replica that was only paused. It woke and answered the entries that had waited for it. Its
old leader took the term from that answer, and so no longer looked like an unused founder. Now every message but those of a first election shows that there has been a leader
(`SecondFoundingTest.theyWaitThoughTheThirdWasOnlyPaused`).
