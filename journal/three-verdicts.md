# Three verdicts for `reconcile`

## The problem

Ten tests of the judge were expected to fail. In eight a right report differed, and in two false rows passed because they cancelled. Most had one cause: two histories
leave the ledger the same facts, and the report is right in one and wrong in the other. A judge with two verdicts must be wrong about one of them.

## Options

| Option | Result |
|---|---|
| One more excuse for each case | Tried earlier. For a slow charge it passed 284 more right sets of reports and 622 more wrong ones. For an open dispute the figures were 27 and 66 |
| Record in the ledger what the processor has booked | Not built. It needs new facts in the notice, the journal and the feed, and does nothing for stored facts or for other processors |
| **A third verdict** | Chosen. The design came from reading the code, and had no prototype |

## The rule

`Edge` lists each way in which a part may have stood at the period's start and end. That is as the ledger heard it, or shifted by the lateness, or with something not yet booked, or within a
total that was overtaken, or with a refund that has come back unheard. `Reading` asks whether the rows lead from one standing to another, with a step for each row that reverses.
A reading is as good as the worst thing that it supposes, and the part gets its best reading. The old excuses are standings of a better grade, so their separate searches are gone.

## Figures

`VerdictsTest` makes 20,000 histories of a payment, with news late and out of order, and cuts each into three periods. They are dense on purpose: an edge is nearly always close to a step. Each row
is also dropped, repeated and changed in turn. These are the worst verdicts of each set of three reports.

| Reports | Judge | Agrees | Excused | Undecided | Differs |
|---|---|---|---|---|---|
| Right | 0.5.0 | 11,848 | 5,622 | | 2,530 |
| Right | This one | 11,848 | 5,622 | 2,530 | 0 |
| Wrong | 0.5.0 | 0 | 14,010 | | 223,212 |
| Wrong | This one | 0 | 14,010 | 26,470 | 196,742 |

One run over all three periods agreed with every right set, and failed every wrong one.

Ordinary books are not affected. One run of `processor drill --payments 60000 --rate 1000 --fates eventful --outage 5 --outage-every 20` had all the mischief and a killed node. None of its 74,384 rows was
undecided in a run over the whole ledger. Cut into periods of 20 s, so that every row lay within the lateness of an edge, one was. That was one of the drill's 346 planted differences, a cent too much.
All other counts were those of 0.5.0. The simulated processor has no slow debits, so Stripe's users will see more.

## What it costs

- Scripts must handle exit 3.
- Of the wrong sets that used to differ at once, 12% now need the longer run.
- A refund's failure that the ledger has missed is undecided in a run with `--to`, since the refund may yet be paid again.
- A few reports stay undecided however long the run is, such as one in which a refund's return and its next payout share a second. Their nets are right.

## What was left as it was

- An excuse still exits with 0, and is listed. The 14,010 wrong sets that have only excuses are found by checking those, or by a longer run.
- A charge's only row and its release agree if the ledger was never told the charge's amount. That is how a hold that was captured in part looks through the ledger's own notices, and no run could decide it.
- A refund that was requested, and that the processor has neither confirmed nor booked, is missing. Otherwise a refund that never reached the processor would never differ.

## A wrong guess

Any end of a dispute was first taken to settle all its earlier steps. The 347th history showed that a prevention can be heard of after the reopening that followed it. An end now settles only if it bears the
latest total.
