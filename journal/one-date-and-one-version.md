# One date and one version for each request

Eight bugs of 0.8.0 had one shape: a request, or a promise about it, was judged by two times. Each has a file in `bugs/`. This
entry has the choices that they share.

## What `finalize` waits for

Every new rule starts at a cluster version, so every fix rests on "after `finalize`, nothing follows the old one". The route
answered when shard 0 had the map, about 100 ms before the other nodes had it.

| Option | Verdict |
|---|---|
| Wait until every node has heard of the map | A node that restarts before it has saved the map would lead at the old version again |
| Have every shard log an entry of the new version | Shards never go back, but a gateway at the old version would still leave out the actor |
| Put the gateway's version in each frame, and refuse old ones | Exact, but it changes the frame of every payment for the sake of one moment |
| **The first two together, with the map saved** | Chosen |

A repeated request must wait too, or a retry after a 503 would undo the promise. But `finalize` on a cluster that was finalized
long ago should not fail because some node is down. So a register on shard 0 marks the wait as open until it has ended once.

What is left: a node whose disk is rolled back to before the map takes requests as an old gateway until its first gossip. The
shards judge those requests by the new rules.

## Traits with no default

`Commands.isDated`, `ComparedQueries.isCompared` and `Frames.isTimeless` were lists that defaulted to "no". They are now switches
in `Traits` with no default. An abstract method on each of the 117 records would have done the same in several times as many
lines, and one could no longer read a trait's whole list in one place.

## An outage counts for holds and not for keys

A hold must end on time, so it counts an outage that two machines measured. A key must outlast its retention in service, so it
counts none. Both go by one stopwatch. A step of over five seconds between entries is now a gap for keys alone. The limit is the
host's, which logs an entry every second, so `Batch` passes it to the shard. The ledger's own tests let days pass in one step.

## What ages a sale

| Option | Verdict |
|---|---|
| Only what stopwatches saw, as for keys | Every restart would put each release off past midnight, for up to 180 days. A daily payout job would miss a day |
| Do not follow a leap until it is confirmed | A time daemon with a wrong source, the likeliest cause, would confirm it |
| Take all leaps off today's date | A reserve of 90 days would delay sales from after the leap too, for 90 days |
| **Leave out the leaps that a stopwatch ran through, for the delay and the reserve apart** | Chosen, at the [second try](bugs/fast-clocks-release-withheld-sales.md) |

Such a leap is false whichever way the clocks were wrong. A stop's length cannot be checked from inside, and a long one already waits
for a daemon or an operator. Leaps of up to ten minutes count, as they do across a stop. Clocks that are fast from the start move
midnight, and no rule inside the cluster can see that.

## When a payout may take less

The payout must tell a real rival from a late attempt at a debit that has been answered. Counting three sweeps passes the test, but
three late attempts would shrink a payout again. The time that the rival's gateway had seen is not enough either, since a shard with
a faster clock may have given it before the payout began. The time of the shard that found the debit undecided is exact: the payout's
first sweep wrote to that shard, so a later time there is later in fact.
