# In an upgrade, a silent follower held up every answer of a new leader

**Found by** a tester of [confirmed answers](leader-answers-from-a-wrong-row.md), a model, by reading, and then measured on real processes. No release had it.

**How it showed.** A leader of 0.5.0 had two followers of 0.4.0. While both ran, a lone payment took about 1 ms longer than on 0.4.0. While one was paused, each took 260 ms.

**Cause.** A follower of 0.4.0 has no opinion, so the leader asks the other too. That one was known to be slow and need not be waited for, but the poll was judged again only when its timer fired.
The timer follows the usual wait, so it grew to its limit.

**Fix.** A poll is judged again as soon as the other followers have been asked. With one paused, the median is now 4 ms (one run, on a busy machine).

**Test.** `ReplyVerifierTest.oneThatIsKnownToBeSilentIsNotWaitedForWhenTheOtherAbstains`.

**Cost.** None. Two followers of 0.4.0 are still asked in turn, since either may have been upgraded.
