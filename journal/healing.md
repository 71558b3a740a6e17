# Healing from the processor's event list

## The problem

Some events are never pushed, and a list gives no promise that a cursor cannot pass an event that becomes visible late.
At 25,000 payments/s the simulated processor lists 34,000 events/s, and each one that is read costs the ledger as much
as a notification.

## Options

Costs are in facts submitted for each event, by arithmetic. Only the last option was built.

| Option | Cost | Heals after | Misses |
|---|---|---|---|
| One cursor | 1 | seconds | Late events. One sequence of pages cannot keep up |
| Only undelivered events | about 0.01 | seconds | Events that the processor thinks delivered: types that the endpoint did not subscribe to, and what a restore from backup lost |
| Re-read the last 5 minutes every 10 s | 30, or a table of 10 million event ids | seconds | Events over 5 minutes late |
| **Undelivered at 10 s, then all at 5 minutes** | about 1.01 | seconds, or 5 minutes | Events over 5 minutes late |

The two passes overlap completely, need no table of ids, and have one number each to store.

The leader of shard 0 reads, because it is already elected. Leases in registers would have every node poll shard 0,
which is a central heartbeat at 1,000 nodes. The price is that one node does all the reading.

## What went wrong

Pages were first fixed at 250 events, to spare the payments queued behind them. A reader waits for each page to be
durable, so eight readers keep up only while a commit takes under 60 ms. In a drill on a saturated machine the thorough
pass fell 33 s behind in about 40 s at 24,000 payments/s, and was still losing ground. Pages now grow to 1,000 while a pass
lags. On the same busy machine at 22,000 payments/s the lag then levelled off near 20 s. Neither was run on a quiet one.

The drill's first run passed with no early facts at all: charges sent at the same moment as their payments always lost
the race. Racing charges now get a head start of up to half a second, and the test demands that some fact was parked.

## Stripe

Refunds and disputes do not inherit their charge's metadata. A stored map from charge to payment would cost a row for
every payment, to serve one in twenty. Asking Stripe for the charge costs a request for those few, so that was chosen.
Without an API key they become exceptions.

A partial capture could be booked as a refund of the rest. But some API versions are believed to send a real refund for
it too, and the ledger would count both. It is listed as a contradiction instead.

## Healing that stopped

A page was applied whole or read again, so one event that kept failing stopped its pass, and 120 look-ups that were
refused together were all made again. Nothing showed in `status`.

| Option for an event that fails | Result |
|---|---|
| List an exception at once | An election would turn thousands of good events into exceptions |
| Store it in the ledger for later | A new table, and it fails exactly when the ledger does |
| **Keep it in memory, read on, and hold the saved position before it** | Chosen. A new leader reads that stretch again |

The refunds of a charge now take turns and share one look-up, and [the charge is remembered](stripe.md).

**Reads.** Two passes every 15 s are 346,000 reads a month, against an allocation of 10,000 for an idle account. After a
restart the windows began at one second and were split among eight readers, and an idle list never widened them. They now
begin at two days, and are split only after one has proved to hold 4,000 events. A fixed pause of 15 minutes would fit the
allocation, but would heal a busy account as slowly. So early reads are paid for with credits, and are made only soon
after the list or the ledger has changed. The allocation is the larger of 10,000 and 500 a transaction, not their sum,
which is why a transaction earns only 50.

**Clocks.** A pass that found its position in the future went back one day, so clocks that had been ahead for longer lost
events. Clocks that stayed ten minutes ahead would have healed nothing, silently. The position is now capped by the list's
`Date` header. For a list without one, the first idea was to record each leap of the clock. It is simpler that a clock
which is ahead reads only empty seconds, so the last window with an event is always a safe place to go back to.

These changes were written before their tests, which were not run against the old passes.

## Events that are listed days late

A third pass at 12 hours only moved the limit. Costs are by arithmetic, for an idle list that keeps events for 30 days.

| Option | Requests a month | Repeats of an undelivered event | Result |
|---|---|---|---|
| Read all 30 days once a day | 450 | 30 | Simple, but the repeats are 30% of the notifications' load if 1% are dropped |
| Ask about each payment that is still open | One for each | 0 | A refund or a dispute comes when nothing is open |
| Read all events again at the end | 720, and one for each 100 events | 1, of delivered ones too | A third more load, all of it on cold payments. The ledger has acknowledged the delivered ones |
| **Sweeps at 12 hours, at 1, 2, 4, 8, 16 and 28 days, and two hours before the end** | 1,845 | 8 | Chosen |

Each sweep is an ordinary pass with a position of its own, so restarts, new leaders and forced quorums need no new rule. A late event waits about as long again as it was late.
With the other passes and the credits, an idle account makes at most 9,605 of Stripe's 10,000 reads. `AllowanceTest` counts them.
A list of three or more connected accounts is read too seldom for the last sweep to be whole, so its bound is 28 days. A list that states no retention gets 30.
After an upgrade the sweeps begin `backfill_seconds` back, as a first reading does.

Reading old events again has a trap. A refund that names a key on its tenth day is applied, and 28 days later that key has expired, so the repeat would be listed as `unmatched`.
Stripe's events are safe, since the charge's file remembers the payment. A mark for each such event in the ledger's own format would stay in memory for good.
A reviewer found a second trap: an event whose key had not paid would wait again at each sweep, and go to a payment made days later.
So from one day on, a sweep applies an event by key only if that key names a payment made within a day of the window that it reads. If any other event really is new, `reconcile` shows it.

`LateEventsTest` replaces the test of the known issue, which waited only for the pass at 12 hours. It keeps that case and its check of the money.
