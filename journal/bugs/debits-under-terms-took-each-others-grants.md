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

**What that left.** Progress slowed to a few transactions a second while a merchant runs out: 1,000 take 39.9 s with 6 gateways, and 275 were
left after 40 s with 15. The likely cause, by reading, is that each transaction is granted its whole amount, where without terms those on one shard
share its rights. So the grants empty the home, and the next sweep takes them all back. The model of terms relies on that whole grant.
Two prototypes were not kept, since neither ended that, and each was worse with 3 gateways:

| Prototype | 3 gateways | 15 gateways |
|---|---|---|
| Only read the parts if the home has enough already | 45.8 s | 31.4 s |
| Take the reports from the second reading if the sales are the same | 28.0 s | 34.9 s |

**A second fix, from cluster version 9.** That cause was right. A home that has too little now counts what it has granted to the asker's shard since that
shard's report, as it does without terms. It does so only while its own rights cover its debt and all that is withheld, since then every right that it has granted is payable.
Without that condition, two shards could each spend a grant from before stricter terms (`PayoutTermsTest.debitsShareNoGrantsThatStricterTermsWouldWithhold`).

| 1,000 transactions, seeds 1 to 5 | Seconds before | After | Calls for each request before | After |
|---|---|---|---|---|
| 3 gateways | 19 to 35 | 19 to 21 | 44 to 106 | 47 to 61 |
| 6 gateways | 31 to 40 | 20 to 23 | 96 to 159 | 63 to 90 |
| 15 gateways | 30 to 59 | 21 to 24 | 146 to 299 | 100 to 141 |

`ContentionTest.merchantsWithTermsThatRunOutNeedFewCallsFromSixGatewaysToo` failed before. Without terms the rush takes 7 s, since a debit there needs no sweep of its own.
Two more changes gained nothing, and were dropped: denying the share to a transaction that has the turn, and shorter rests between futile gathers.
