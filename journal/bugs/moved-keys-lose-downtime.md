# A growth made keys forget their shard's downtime, so they paid again

**Fixed at cluster version 6 by the [shared horizon](../shared-horizon.md). What follows is the partial fix of 0.5.0.** **Found by** the tester of the core, a model, on real nodes whose day was cut to 10 s.

**How it showed.** One of two shards was down for longer than a key's life, and its keys still replayed afterwards. The cluster then grew, and 18 of 57 paid again, well inside their retention.
With the usual settings it takes a shard that is down for over two days while another runs, and then a growth.

**Cause.** A new shard took the gaps of only the first shard that gave it slots. It counted the others' downtime as time that had been seen. So it did a stop of any source between the copying of its claims and the handover.

**Fix.** A target takes the gaps of every source, with its first claims and again with the last page of the move (`InheritedGaps`). A first version packed them when the slots paused, and the tester of this fix, a model, saw that a stop after that was missed. For each time it keeps the most that any of them has not seen since. A union of the gaps would have added
up separate stops, and would have grown each time that joined gaps met their originals again.

This can take the target's horizon back, which is safe only while no row can have left its store. So it goes back only until it passes the shard's first time, which is a key's life after the shard was made.
An older shard takes the gaps too, but keeps its horizon as a floor, which is stored in its header. The horizon then stands still until the gaps are made up for.

After a stop of over a week, a source ignores the date until another shard's time reaches it, so its stop may not be a gap yet when it sends its last page. The target therefore also counts the time by which the source is behind, if that is over a window.
The fixer, a model, found this with a test of the next part.

## Keys that an old target has passed

A claim that is behind an old target's horizon when it arrives is forgotten there. The tester of the first fix showed two ways to an old target on real nodes, besides stray slots: a source that is down for a key's life during a growth,
and a plain growth from 139 shards to 140, where rounding made an old shard's share grow by a slot.

A key's use outlasts its claim, and moves with its slot. So the target notes the slots whose retained claims it may have passed, and answers 503 to any key of theirs that has a use and no claim, until that retention has ended (`PassedClaims`). It keeps them as ranges. A row with a bit for each slot was too much work for an entry, as bare seed 24006465 showed.
The note goes along if the slots move on. A key from before version 5 has a use only once the backfill has found it.

Such a key is not replayed, and is not found by a look-up or a notice. Two ways to keep it were considered and not written:

- The move could wait until such claims have left their retention. A source that stops during a growth is usually in a move, so that wait would hold up every mending for up to a retention, or keep slots paused if it came after the handover.
- The target could keep such claims in rows that do not expire. Those that it had copied before the stop would have to be sent again, and every reader of claims would have to look in both places.

A third way was written, and undone. From version 5 it let an old shard go without the slot that rounding gave it, which worked on 142 real shards. But the two versions then planned different moves, and a forced survivor goes by the plan to
decide whom to ask about its last entries. Its tester, a model, saw by reading that one which had missed a move of version 4 might ask nobody. That was not shown, but a second payment would be worse than the 503 that the change prevented.

## Version 4

Under those rules a new shard takes only the first gaps that reach it. So the mover first asks every shard that has slots for its gaps, and adds them to those of the source (`PooledGaps`). The question is an old query about no move, which 0.4.0 answers with nothing.
A shard that is silent is left out, so that it holds up no move. A janitor that takes over before the first page pools nothing.

The rest cannot be fixed by any entry of version 4. None gives a shard a gap from after its first time, short of carrying its clock ahead, and no uses are kept to refuse by. Sending no gaps at all would not help with that either,
and would give 503 to expired keys for up to a key's life after every growth.

## Tests and cost

**Tests.** `MovedKeysTest`.

**Cost.** One row for each new shard, up to 16 bytes in an old target's header, and one more parcel for each move. Any key of a target lasts longer, and may get 503 meanwhile, if one of the target's sources was down for longer than the key's own shard.
At version 4 that holds for any shard's downtime, and each move costs one more read of every shard. A target that has passed retained claims has one more row, and no expired key of those slots can be used again meanwhile.
