# Debits under payout terms took each other's grants

**Symptom.** In `ContentionTest`'s rush of 1,000 transactions that each debit three of six merchants, none was answered in 120 s of
simulated time once the merchants had terms. Without terms they take 6.9 s. No money was lost and no answer was wrong. No release had it.

**Cause.** Each try of each debit swept its merchant by itself, and took back every grant that the home had given, even those still on
their way to a rival.

**Fix.** Those sweeps now go through the rounds of `Gathers`. A gateway has one at a time for a merchant, all the debits that came before
it share it, and it takes back a grant that is on its way only at a debit's second sweep. A debit with `up_to` still sweeps alone.

The shards' rules did not change. A home counts all rights that are elsewhere as spent, so leaving some can only lower what it pays, and the
bound for a refusal does not depend on where rights are. A shared sweep first reads the home again, since one debit's view may be from
before another began, and lack a part that has sales.

| Simulated, with 8 shards and one seed each | Before | After |
|---|---|---|
| 200 such transactions, 3 gateways | 58.9 s | 18.8 s |
| 1,000 such transactions, 3 gateways | none in 120 s | 22.0 s |
| 4,000 plain payouts of one merchant, 3 gateways | 19.4 s | 1.8 s |

**What is left.** Progress slows to a few transactions a second while a merchant runs out: 1,000 take 39.9 s with 6 gateways, and 275 were
left after 40 s with 15. The likely cause, by reading, is that each transaction is granted its whole amount, where without terms those on one shard
share its rights. So the grants empty the home, and the next sweep takes them all back. The model of terms relies on that whole grant.
Two prototypes were not kept, since neither ended that, and each was worse with 3 gateways:

| Prototype | 3 gateways | 15 gateways |
|---|---|---|
| Only read the parts if the home has enough already | 45.8 s | 31.4 s |
| Take the reports from the second reading if the sales are the same | 28.0 s | 34.9 s |
