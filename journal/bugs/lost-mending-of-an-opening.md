# An opening balance stayed lost if a second forced quorum took the first one's mending

**Found by** the stories of the mending, in seed 27005195.

**How it showed.** An account moved, and a forced quorum lost its opening. The mending let it be opened again. Before that happened, its new home was forced too, and lost the mending's entry. Opening the account
then got 201 as a replay, and paid nothing.

**Cause.** The walk [looked for the opening](moved-account-loses-opening.md) only if the account had been opened in the lost time. This one was older than that.

**Fix.** It looks for the opening of every account that it meets, as it already did when no committed time was known.

**Tests.** `MendingTest.orIfItsNewHomeThenLosesThatMending`, and that seed.

**Cost.** Every mending makes a few more reads for each account that has an opening balance and several parts. Nothing changes on a payment's path.
