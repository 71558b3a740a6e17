# A restore took two shards from different sides of a forced quorum

**Found by** seed 111000732 of those that end in a restore, on 603e0c56.

**How it showed.** Two shards were forced, and then forced again on a rival. Only one of the rival's shards reached the archive. The restore took that one, and the other from the survivor that had been given up.
Both answered 503 for good. Had they been mended by then, they would have served, each with a different memory of the other's keys.

**Cause.** A forced quorum that a checkpoint knew of, and of which the archive had no lineage, was taken to be from before a restore that had left its shard empty.

**Fix.** That is assumed only of an added shard, in a ledger that has been restored. Any other such time is refused, and `restore` goes back to one before it. For an added shard of a restored ledger the two cases still look alike.

**A second bug in the same check.** Seeds 115000489 and 115000701 could restore no time at all. After an outage of the archive, one chunk reached from long before a forced quorum until after it, and every time in it was refused.
A shard takes another's time with its news, so a time before a shard was first forced is now allowed.

**A third, which that second fix brought.** In seed 90013000487, on 7f0180fd, a restored shard answered 503 for good. It had been forced with slow clocks, so its time was before the first forced quorum of another shard.
Yet it knew of that, since the entry that records an order brings the other shards' news without their time. The other shard was restored from before it.
Such a time is now allowed only if the checkpoint does not have the news. Each forced shard's log in the archive begins with a checkpoint after that entry.

**A fourth.** Seed 91004000139, on 19aede19, ended in the same way with right clocks. A new shard was forced before it had any ledger time, together with three others.
It was restored as it was after that, and they as they were before, with a handover to it that the order had lost. The check passed over the orders of other shards, since one may never be obeyed.
It now counts those that a checkpoint has. A shard whose quorum returned instead is told of its order by the mending, so only the times before that are refused.
The latest time that can be restored is then one before the new shard had slots.

Seed 91004001208 then showed that this was not enough. Its new shard had no slots in any copy that was forced, so it remembered no other's order.
A time is now also refused if a lower shard has heard of a shard's order only in a lineage that took the place of the restored one.
We did not refuse every time at which it had yet to hear, since a large survivor checks its rows for minutes first, and the others serve meanwhile.
That later lineage may never have reached the archive. So a shard whose checkpoint is from before it had slots is also refused until shard 0 has heard of its order.

**Tests.** `MixedHistoriesTest`, and for the last two `RestorePlannerTest`. A story of whole nodes did not show it, since its checkpoint came after the shard had taken the other's time.
The six seeds pass with the fixes laid over their commits.
