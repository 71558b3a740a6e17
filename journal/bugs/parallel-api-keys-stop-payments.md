# Creating API keys side by side stopped payments

**Found by** the tester of the core, a model.

**How it showed.** With 300 requests for new keys in flight, 563 of 629 payments got 429, none was made for 37 s, and one node wrote 8.9 GB.

**Cause.** Each change read the table of keys and wrote all of it back by compare-and-set, and a loser tried again at once. So each key logged the table once for each rival, and such writes go before new payments.
The lists of revoked keys and the spare admin keys were changed in the same way.

**Fix.** `SharedEdits` has one write under way for each of these registers on a node, and all changes that came meanwhile share the next. A queue with one change to a write was not built, since a revocation would
wait behind every creation.

**Test.** `KeyChangesTest.whatIsLoggedGrowsNoFasterThanTheChanges`. With racing writes, 100 keys logged 13 MB, and it allows 50 KB.

**Cost.** While shard 0 is down, a change can wait for two attempts in place of one before it gets 503.
