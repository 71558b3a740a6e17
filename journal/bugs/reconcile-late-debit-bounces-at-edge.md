# A right report failed `reconcile` when a debit that was booked late bounced at the period's end

**Found by** a tester of that day's fixes, a model. Its fixer repeated it on a real node.

**How it showed.** A bank debit was pending before `--from`. Its `charge` and `charge_failure` rows were both dated in the period, and the ledger heard of the bounce just after `--to`. The charge was listed as `differs`.

**Cause.** The rows need two excuses at once, [a late booking](reconcile-slow-charge-booked-late.md) at the start and late news at the end, and the judge tried each only by itself.
Commit f901c759, which [made each charge bring its own excuse](reconcile-excuse-covers-another-charge.md), brought it about: the judge of its parent passes these clues, and its own does not.
Before it, the two rows passed unlisted, since their sum is 0.

**Fix.** A charge that is booked late may end with a step that the ledger heard of within `--lateness` after `--to`. If it has a further row, its one `charge` row must have the amount that was under way.

**Tests.** `JudgeTest.aDebitThatIsBookedLateMayBounceAtTheEdge` and the one after it, which also have repeated, undated and wrong rows. A `charge` row that no report has is still missing in the period in which the debit began.

**Cost.** As with any excuse, one run cannot see that a row is in a neighbouring report too. The reason names both neighbours.
