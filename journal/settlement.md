# Matching settlement reports

## The problem

Ten million rows must be matched in two minutes and bounded memory, in both directions. The report's clock is the
processor's, and the ledger hears of each movement later, perhaps out of order.

## Options

| Option | For 10 million rows | Finds rows missing from the report |
|---|---|---|
| Look up each row's payment | Not built; the look-ups by key below ran at about 40,000 to 80,000/s, so 125 to 250 s | No |
| Hold one side in a hash table | Not built; several GB | Yes |
| **Read the feed, and spill both sides to disk by payment** | 92 s in a 256 MB heap | Yes |

Each partition of the feed is cut by time, so that six shards still fill eight readers. Only payments that began before
the period, or that differ, are looked up.

Rows that name a key still need a look-up each, since the feed has no keys. A report of nothing but keys took 263 s with
512 requests in flight and 152 s with 4,096, which misses the goal. The last 25 s are grouping on one thread. All runs
were single, on a busy machine.

Since then the look-ups use up to four loops and read only the id, and three threads group. Grouping 27 million clues on two
cores fell from 20 s to 13 s (one run each). The whole report now takes [95 s](earlier-figures.md#reconciling), but on a quiet
machine, where the old code was not timed; how much of that gain is the code's is unknown.

## Dates are not read

Taking the period from the report's first and last rows would hide a missing first or last row, and spreadsheets
rewrite dates ambiguously. So the period is given on the command line, and defaults to the whole ledger.

## Wrong guesses

- At first a row could match a fact that arrived any time after the period. A report then passed for a period before
  its payments existed. Both edges now allow the same lateness.
- Refusing all scientific notation was too strict: `1.000E+01` has every digit down to the cent. Only numbers that
  may have been rounded are refused.
- Counting a spreadsheet's total row among the rows not compared made the result differ from the original's.

## Reports that passed and should not have

Rows were compared with facts, and never with the entries. So where the ledger had paired a request with the notice of
another refund, both rows found a fact and the books were 300 short. The facts are now added up, by code that the ledger
does not share, and compared with the entries over the payment's whole life. Comparing only the period's entries was the
first idea. It passes both periods when the request is in one and the notice in the next.

A part had three stages: nothing, moved, came back. That cannot express several captures, a debit that is booked before
it succeeds, or a dispute that partly returns. A part is now any sequence of steps.

Allowing lateness at both edges let one row pass in two reports. One report cannot disprove that, so there were two
choices: call every late row a difference, which fails every day on a busy ledger, or name it. It is named. Dates are now
read after all, but only `created_utc`, only in a form that has one meaning, and only near an edge.

It is not known whether Stripe gives each capture of a converted charge its own `customer_facing_amount` or the charge's
total. Both are accepted.

The clues are larger now. Spilling and judging 30 million invented ones in a 256 MB heap took 12 s and 21 s, in one run on
four cores of a busy machine. The whole report of ten million rows was not timed again.

The drill then found eight differences that nobody had planted: payments whose refunds and disputes took more than they
brought in. The ledger moves no more than the payment, so the books really do lack that loss. They stay differences, and
the drill now works out which they must be.
