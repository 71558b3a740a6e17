# An account that had left and come back could not get its lost opening balance

**Found by** seed 12000670 of the stories of the mending, in a run of new seeds by a developer, a model.

**How it showed.** An account was opened, and its slot moved away and back. A forced quorum lost all of that, and the mending brought the home back. A second one, on the shard that the account
had visited, came before the first shard's walk. Opening the account again was then answered as a replay, and it stayed at 0.

**Cause.** A forced shard's walk met its own homes only through their parts on other shards, and the only such part had been lost. The second shard's walk did meet the account, but it was older than
that shard's loss, so its opening was not looked for.

**Fix.** The walk also meets each of the forced shard's own homes that has an opening balance and a link (`Mending.ties`). A home that has ever moved has a link.

**Test.** `ReturningHomeTest.anAccountWhoseHomeReturnedCanBeOpenedAgainThoughItsOnlyOtherSubAccountIsLost`.

**Cost.** One more exchange in the walk for each such account. No rule, format or payment changes.
