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
