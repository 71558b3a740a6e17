# A growth paused slots, and did not resume them

**Found by** an independent tester, a model.

**How it showed.** 750,000 notices waited under keys with one tag. During a growth, an unrelated customer had no answer
for 143 s. A growth under 6,000 tagged payments a second had not ended after 208 s.

**Cause.** The tag's slot moved with 255 others. All pages were sent at once, one was refused, and the move began again
with its slots paused. Every claim made during the copy passed over in the pause.

**Fix.** Four pages travel at once, and a failed step is repeated by itself. From cluster version 7, a move ends before
its thousandth waiting notice, so a full slot moves alone. Late claims are packed in order of time, and copied before
the pause. With three nodes on three cores, the growth beside the notices took 103 s, and the longest unrelated wait was
1.3 s. Under 5,900 tagged payments a second it took 69 s, with a longest wait of 1.0 s.

**What did not work.** With only the changes above, the first growth had still not ended after 230 s. Each step of a
move's end passed over all the rows that it had deleted, and took 60 s for 400,000, so it now keeps its place. The
janitor also leaves a long move to its driver. Copying the notices before the pause was not built, since a shard passes
on any notice whose slot it does not own.

**Test.** `MovePauseTest`.

**Cost.** Two more reads for each move. The tag's own slot still pauses while its notices pass over, which took 68 s for
750,000.

**A further attempt** left the notices behind, for the janitor to pass on. The pause was then short, but a payment of 100
on the new shard showed all of it as available, though a refund of 40 had been acknowledged. So they would have to be
copied before the pause, with the target keeping them until the slots arrive. [Cluster version 9 does that](pause-grows-with-waiting-notices.md).
