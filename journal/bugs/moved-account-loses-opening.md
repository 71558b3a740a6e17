# An account that moved before its opening was lost never got its opening balance back

**Found by** the tester of recovery, a model.

**How it showed.** Accounts were opened during a growth, and half of them then moved. A forced quorum on their first shard lost the openings. Opening them again got 201 as a replay, and those
that had moved stayed at 0. `verify` found nothing.

**Cause.** The definition moves with the home, and the transaction that pays the opening balance stays where it was made. Only a home with no definition could be opened again.

**Fix.** For each account that was created in the lost time with an opening balance, the walk reads its first entry on each linked shard, and then on every shard. If none is an opening, the home
forgets its opening balance and can be opened again (`LostOpenings`). It keeps its credit limit, which it may be using, so a definition with a lower one is refused.

At first an account that had been opened again was not looked at after a later loss, since its home did not say when that was. The tester of operations found that by reading. The home now keeps that time, and the walk reads the entries of that moment.

**Tests.** `MendingTest.anAccountThatMovedBeforeItsOpeningWasLostCanBeOpenedAgain` and `anAccountCanBeOpenedOnceMoreIfItsSecondOpeningIsLost`. The stories of `ForcedQuorumTest` allowed at most one opening for each account, and at version 5 now demand exactly one.

**Cost.** A new command at cluster version 5. A few reads in the walk for each such account, which is every account with an opening balance and several parts if no committed time is known.

**What failed.** Looking only at accounts with a part on the forced shard missed 6 of 1,620 stories. Every account that the walk meets is now looked at.

**At version 4.** No account can be opened again there, since 0.4.0 could not apply such a command. But the opening is lost only with the move that followed it, so the survivor can tell beforehand: its own slots
are not those that the growth leaves it (`Heirs.missesMoves`). Such an order now finalizes the upgrade, as [one beside a silent node](paused-node-harms-version-4.md) does, and at the same cost.
`ForcedAtVersion4Test.butOneWhoseSurvivorMissedAMoveDoes` shows it on whole nodes, and `oneThatNamesOnlyStoppedNodesDoesNot` that other orders in a grown cluster stay at version 4.

**What was turned down.** Looking again at `finalize` would answer the opening as a replay until then, and pay twice if the operator had transferred the amount. Holding the shard back until `finalize` would keep it down until its lost nodes had been replaced.
