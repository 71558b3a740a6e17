# A leader's clock that was slewed ended holds early

**Found by** an independent tester, a model, on real processes.

**How it showed.** The leader's clock made up 8 s by running a twelfth fast. A hold of 90 s lost its funds at 87 s, and payments were dated 5.8 s ahead of every clock.

**Cause.** A slew changes the monotonic clock's rate too, and the stopwatch went by the leader's alone.

**Fix.** Pings carry each node's monotonic clock, and the stopwatch runs at the median pace (`MedianPace`). Only a difference that no delay of the answers explains counts, so right clocks get no correction. Of two that nothing tells apart, the slower counts, so no hold ends early, and its `expires` still bars a late capture.
The raw monotonic clock would have been simpler, but Java cannot read it portably, and it does nothing for a clock that is simply fast.

**Test.** `OneWrongClockTest`, in which ledger time was 6.4 s ahead.

**Cost.** A few bytes in each ping. Nodes of 0.6.0 do not send them, and so have no vote.

**What the first fix left,** as another tester, a model, showed. Beside a dead node, a follower that was slewed back slowed the right leader, and a hold ended 7 s late. So of two clocks, the one whose date was last wrong now has no say.
And a clock that gained during an outage was never set back, so a hold ended 2 s early. Peers are now remembered through it, and no replica takes over another's count of an outage.
That still left 0.6 s on real processes. A correction that came after the first new entry was dropped, so the stopwatch now stands still for as long (`TimekeeperTest`).
In two further runs no hold ended early, but ledger time was still 0.3 s ahead, for a reason that was not found.

A third tester, a model, showed that a clock which had once been wrong never got its say back, and that the third clock could not undo a vote of two after an outage. A hold ended 2.9 s early or 4.3 s late.
Suspicion now lasts 15 s, and such a vote can be undone for 10 s (`MedianPaceTest`).

**Still open.** Beside a dead node, a clock that is slewed back while the other two are cut apart frees a hold late (`besideADeadNodeAClockThatIsSlewedBackDuringAnOutageFreesNoHoldLate`).
Letting the faster of two set the pace was tried, and the hold still ended late. Why was not traced. But the two see only that their clocks have parted by 4 s, just as if the other had been slewed ahead.
So a rule that is on time in one history is early in the other, and late is the safe side.
