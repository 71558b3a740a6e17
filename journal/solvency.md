# What a grant proves

**Problem.** A merchant with 1000 paid out up to 4300, with no node failing. A debit on a sub-account that is not the home must
learn that the account has no debt, and 0.3.0 took any grant from the home as that proof for the rest of the request. A multi-leg
payout keeps its grant while it waits for another leg. Meanwhile a failure notice makes the home borrow and lend the same
sub-account more rights, and the payout spends the loan. No balance goes negative, because the loan is a real entry, so none of the
simulation's checks could see it.

| Option | Why not |
|---|---|
| A grant counts only while the sub-account has received nothing later | It misses credits. Two payouts of 100 each get a grant against one balance of 100. One pays, the home borrows 500, a customer pays 100 into the sub-account, and the second payout spends what the debt should have taken |
| A grant counts only while the sub-account has not changed | A busy merchant's changes all the time, so its refunds would never finish |
| Take every such debit's whole amount from the home | A gather for each refund, which today needs one question |
| **The proof names the sub-account's total inflow at that moment** | Chosen |

**Choice.** The sub-account reports its credits and releases with its need. The gateway adds what the home has given it in all, and
brings that sum back as `Aid.Solvency`. The debit commits only if everything that has ever left the sub-account, with this debit,
fits within the sum. Later rights, lent or earned, need a new question. `Need` and `Grant` are in old logs, so neither changed.

**The check.** `Truth.checkAffordable` asks whether each accepted debit can be given a moment between its sending and its commit
at which the account could pay it, after those before it. Going backwards in time and placing debits as late as possible decides
that exactly in one pass. With a workload that races payouts against failure notices, 19 of seeds 0 to 2999 failed under the old
rule, the first being 60. None of seeds 0 to 5999 failed under the new one.

**Wrong guess.** The first option was the one that the fault's description suggested. The counter-example came from writing the
check's definition down, before any code.

## Expired holds

The sweep released 5,000 holds a second, so with 120,000 expiring together an account could be refused for funds that an expired
hold still kept.

| Option | Why not |
|---|---|
| Sweep faster | It narrows the window, and the refusal is recorded for ever |
| Delay any account with holds while the sweep is behind | Under steady traffic the sweep is always a little behind |
| **Index holds by account** | Chosen. It costs one more row for each open hold |

A debit that lacks funds, and any gather, first releases that account's expired holds, within 5,000 for the whole log entry. A read
subtracts up to 1,000 of them, and beyond that has them released first. The index's times leave out leaps, so a row never moves.
Holds of earlier releases are indexed in the background, soonest first, and a debit waits for that only if one of them may be due.
