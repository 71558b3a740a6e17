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

- An excuse still exited with 0, so 14,010 wrong sets passed. That [has since changed](bugs/reconcile-passes-excused-report.md).
- A charge's only row and its release agree if the ledger was never told the charge's amount. That is how a hold that was captured in part looks through the ledger's own notices, and no run could decide it.
- A refund that was requested, and that the processor has neither confirmed nor booked, is missing. Otherwise a refund that never reached the processor would never differ.

## A wrong guess

Any end of a dispute was first taken to settle all its earlier steps. The 347th history showed that a prevention can be heard of after the reopening that followed it. An end now settles only if it bears the
latest total.

## The exact rules of matching

Each charge, refund and dispute is a **part**. A part agrees only if each of its rows is accounted for. Its net must be right, and a row that
reverses another needs a step of its own:

| Row | Is accounted for by |
|---|---|
| `charge_failure` | The failure, in the period, of a charge of that amount. |
| `partial_capture_reversal` | A capture in the period that left that much over. If the ledger was not told the charge's amount, the charge must have just one row. |
| `refund_failure` | The refund's failure, or a later payout in the period. For that, the rows' `created_utc` must put payouts and returns in turns. |
| `dispute_reversal` | A return of that amount that the ledger heard of. |

What was made and undone within the period may also have no rows. A payment's charges are taken together only if a row or a fact does not name its own. If the ledger has the id of each
charge, a row with another is missing in the ledger. A refund that you [started](../docs/using/notifications.md#refunds-that-you-start) is matched under the processor's id or the
ledger's. A row that names a payment by an id that a restore lost is matched with the payment that replaced it. The charge of a connected account that
only happens to use a payment's key is left out, as it is in the ledger.

Stripe's report gives each row the present label of its PaymentIntent. So a row goes to the payment under which the ledger has its `source_id`, in that period or within `--lateness` of it, if it has no label, or if its
charge has failed, since the intent may then have gone to another payment. Any other label must name the right payment, so correct a mistyped one on the intent too.

A row may name a key that has since expired or been used again. It goes to the key's payment that has its `source_id`, or else to the one that the ledger has news of in the period or within `--lateness` of it.
If there are several, the row is undecided. If there is none, or the payment is from before 0.4.0, the key must still be retained.

The ledger hears of a movement after the processor books it, so one report alone cannot settle its edges. These are
excused, and each is listed with its reason, so that you can check it against the neighbouring report:

- A row whose fact reached the ledger up to `--lateness` (15 minutes) after `--to`. Raise that after an outage.
- A fact that arrived up to `--lateness` after `--from` and has no row, if its payment or its charge is older than `--from`. If the
  processor gave no time for the charge, it is enough that the fact had waited for its payment.
- A dispute that the ledger heard of up to `--lateness` before an edge, and that was booked after it.
- A refund that was requested in one period and reported in another.
- A slow charge that was under way before `--from`, if its row's `created_utc` is in the period and its `source_id` is that charge's. The news of its bounce may come up to `--lateness` after `--to` too.
  The report of the period in which it began leaves it undecided.

If the ledger and the rows name each of a payment's charges, each must match or have an excuse of its own.

A row whose `created_utc` is outside the period by up to `--lateness` differs. Further out, its date counts only if the part would otherwise be undecided.

### Undecided parts

A part differs only if no unknown booking time and no step that the ledger does not record could explain it. If one could, the part is undecided. That
never exits with 0, since a row that every report lacks would then pass. A card charge or a refund with no row is still missing.

| What may have happened | What decides |
|---|---|
| A bank debit was under way at an edge, or a Stripe dispute was open, and the processor had not booked it yet. | One run over all the periods from its start to its end. |
| Captures, or a dispute's movements, lie on both sides of an edge, and the ledger heard only of their total. | One run over both periods. |
| A refund had come back at an edge, and was yet to be paid again. With no `--to`, one that is still back differs. | One run over all the periods that have its rows. |
| Rows that cancel may be true, but no fact or date shows it. For example, a refund's return and its next payout share a second. | Look the rows up at the processor. The net is right. |

| `charge_id` | | Optional. It is read in place of `source_id` in a charge's rows, and places a `partial_capture_reversal` that has no label. |
| `customer_facing_amount`, `customer_facing_currency` | | Optional. Compared in place of `gross` when the processor converted the currency. The rows of a charge with several captures may each give its total, if each has its own `balance_transaction_id` and all have one `source_id`. |

These stop with the line and the cause:

- A number or key that scientific notation may have rounded, or more decimals than the currency has.
- A currency sign within a number, or a space that does not separate thousands, as in `12€50` and `12 50`. A point or comma right after the sign is unclear too, as in `₹.100`.
- `1.250` or `1,250`, unless the column's other numbers in the first 128 KB agree on which mark is decimal. In a comma-separated
  file, the first is also read if the currency has three decimals, and the second if it has none.
- Signs of damage: a quote that is not closed, zero bytes, a row with more cells than the header (even empty ones, if a number such as `1,250` may have been split), a last row that lacks both
  cells and a line end, data above the header, and an amount for a payment with no category. So is [a last cell that may have been cut off](bugs/cut-csv-looks-whole.md). A file that was cut off between rows looks whole.
