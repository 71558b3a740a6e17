# How much work one log entry may do

**Problem.** An entry is bounded at 256 KiB, but the limits on a payment's refunds, charges, splits and waiting notices
were each chosen alone. Together they held every replica for 38 to 68 s.

| Option | Why not |
|---|---|
| Lower the limits | A fact past a limit is money that the ledger does not follow |
| Stop by the clock | Replicas would stop at different commands |
| Put off every command once the entry has done enough | One large payment would starve its shard's other callers |
| **Count rows, and put off only the commands about large payments** | Chosen |

**Choice.** An entry may spend 20,000 rows on commands that could take more than 48. After that, such a command is told
to come again, which its gateway does up to 30 times. The first always runs, so an entry's work is at most its allowance
and one command.

The largest single command is a payment with 20,000 waiting notices, which held another payment for 1.4 s. Spreading
those over several entries was rejected. A payout between two of them could take money that an acknowledged refund has
taken, so they stay in the payment's entry, and a large cart posts only their difference.
