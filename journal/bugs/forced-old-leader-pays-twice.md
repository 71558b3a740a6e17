# Keys paid twice after a quorum was forced on a deposed leader

**Found by** the tester of histories, a model.

**How it showed.** A shard's leader was cut off, the other two went on and were lost, and the quorum was forced on the old leader. Sending the requests again
paid 12 to 16 of 40 keys twice.

**Cause.** The search for lost claims began at the time of the survivor's last entry. A deposed leader logs for up to a second more, and forcing commits that.
Claims that the new leader had made earlier were neither searched for nor fenced. The same entries misled four other things:

- A claim in them was later than the one that had paid, and the later claim won.
- They could hand slots over, which were then not in doubt, though the others had gone on serving them.
- They could execute a key whose slot the others then moved, so that its new owner never heard of the result.
- `OldMoves` took a move of 0.3.0 for older than the survivor's log, and left its slots with two owners, in 221 of 2,000 stories.

**Fix.** Each replica tracks the latest time that it knows was committed with nothing left to mend (`SoundTime`), from each entry's digest and from what it applied
before the order. The janitor keeps that in a register, and searches and fences from there, including the slots that were sent since (`LostTime`). With no such time it
searches everything. That needs no new rule. A shard in doubt shows no claim at all. At version 5 a claim with a result replaces any other, and the shard's own results
are brought to their slots' new owners (`StrayResults`). Version 4 cannot replace a later claim, so there the doubt stays, and an exception says to finalize.

**Tests.** `DeposedLeaderTest`, `MendingTest.aDeposedLeaders*`, `slotsThatADeposedLeaderHandedOver*` and `ForcedTailTest.whatADeposedLeaderPaid*`, and the stories of
`ForcedQuorumTest` with deposed leaders.

**Cost.** Replays and look-ups of old keys also get 503 while their shard is in doubt. Two new commands, `Restate` and `Adopt`. A survivor that is restarted
just after the order may search all retained keys.

**What failed.** Giving the new owner the survivor's own claim, with its own time, paid a key twice in one of 3,000 stories: a former owner still had the later claim,
and it won when the slot returned. So the result gets a new claim first. A janitor from before a second loss wrote too late a time to the register in 2 of 8,000,
so that write now needs the password.
