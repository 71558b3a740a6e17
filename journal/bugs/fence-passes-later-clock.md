# A paused node's payments passed the fence if the lost clocks had been ahead

**Found by** the tester of recovery, a model, from a limit that the journal admitted.

**How it showed.** The lost majority's clocks were 60 s ahead. A gateway that had been paused with its claims in hand woke after the mending, and 17 of 17 keys paid twice.

**Cause.** A fence was a time on the surviving shard's clock, and whatever the lost clock had dated later passed it. That held for claims, openings, rights and
the steps of a move alike.

**Fix.** From cluster version 5, a fence changes the shard's password (`Fences`). A frame begins with the password that its gateway knows, and with when it learned
that by its own counter. Whatever it began to learn earlier is turned away, and asked for again. A password is a hash, so rival survivors and restored clusters
never share one, as they do counts. It also guards renewals, and both sides' steps of a move. A driver from before the loss had ended a move that had packed nothing,
which lost an account's definition in one of 8,000 stories.

**Tests.** `MendingTest.aHeldBackStepPaysNothingThoughTheLostClocksWereAhead` and `ForcedQuorumTest.theLostReplicasClocksMayHaveBeenAhead`.

**Cost.** In a cluster that has never been forced, eight bytes for each request in flight, and a few tests of a field. Afterwards about 20 bytes for each frame, and one
more round trip for the requests that are in flight when a gateway first meets a shard, or slots arrive there. A new command and a new reply.

**At version 4,** whose nodes cannot read a password, [the order deals with it](paused-node-harms-version-4.md).

**What failed.** A gather took a part that called it outdated for a silent one, and went on without it until the request gave up. It now starts again.
