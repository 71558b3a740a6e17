# `verify` exited 0 although a key had made two refunds

**Found by** the tester of the fix for rival survivors, a model, together with [the second refunds](walk-guesses-tag-of-refund.md).

**How it showed.** 35 refunds had been made twice after a second forced quorum, and `verify` called the ledger correct.

**Cause.** The check relies on a key having one claim. A mending gives a result that does not tell its tag a claim in each slot that it might have. Such a claim led to the first refund, and the true one to the second, so neither was left over.

**Fix.** On a shard that a mending has searched, the check notes each transaction that a claim leads to in a tag's slot which the result does not confirm. It then looks through the shard's results for another transaction of the same key (`RepeatedKeys`).
A refund, void or reversal is always made on the shard of what it names.

**Test.** `RepeatedKeysTest`.

**Cost.** A ledger that was never forced pays nothing. Any other reads a shard's keys again for each 200,000 such transactions.

**What stayed in 0.5.0.** A guessed claim still hides a second payment in two cases. In their tests a real mending makes the guess, and the test deletes the true claim. Without the guess, `verify` finds each.

- A key from before 0.4.0 pays again on another shard (`RepeatedKeysTest.alsoIfTheFirstDoesNotTellItsTag`). A fix needs the shards to exchange their suspects.
- A tagged key's slot has moved, and a mending has given the key a claim in the plain slot, which is never suspected (`alsoIfAMendingTookItForAPlainKey`). This hides a second payment on the same shard too. Suspecting every
  tagged key would find that one, but would read the shard's keys again for each 200,000 of them, and still miss one on another shard.

**What was tried.** For the first case, each shard had every other searched for its suspects. That was not working when time ran out, and is not in the code. For the second, the plan was
to look in the plain slot for each tagged claim, and to suspect a key whose two claims differ. That was not written.

**Fixed in 0.6.0** by suspecting nothing. If any shard has been mended, every shard sends each of its results to the shard that the key's digest picks, which compares them with no regard to claims. Holding a share in memory
would take gigabytes with 65 billion keys, and comparing in rounds would read the keys once for each round. So a share goes to a scratch file in 1,024 buckets, at 34 bytes a key, and the keys are read once more in all.
