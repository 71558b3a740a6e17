# An opening balance stays lost if a second forced quorum takes the first one's mending

**Found by** the stories of the mending, in seed 27005195.

**How it showed.** An account moved, and a forced quorum lost its opening. The mending let it be opened again. Before that happened, its new home was forced too, and lost the mending's entry. Opening the account
then got 201 as a replay, and paid nothing.

**Cause.** The walk [looked for the opening](moved-account-loses-opening.md) only if the account had been opened in the lost time. This one was older than that.

**What failed.** We had the walk look for the opening of every account that it meets. That passed the test and 12,000 seeds. But its tester, a model, showed a worse result on real nodes: an account whose opening 0.4.0 had lost,
and which the operator had made good by a transfer, was paid again after any later forced quorum. With 100,000 accounts the mending also took two or three times as long. So it is undone. The walk still does that if no committed time is known.

**Fix.** A copy that lacks the move is [declined](../milestones.md). If an older release obeyed it, a later mending checks those of its own accounts that were opened since that loss began, and no older ones.

**Test.** `MendingTest.aCopyThatLacksTheOpeningOfAMovedAccountIsDeclined`, and the two tests of openings after older releases in `MilestonesTest`.
