# A key's age

From 0.6.0, all shards [share one horizon](shared-horizon.md), and [two ages](hold-ages.md) replace the rules for holds below.

**Problem.** Keys expired by ledger time, which follows the median clock of a shard. If a majority of one shard's clocks
jumped past the retention, every shard followed, and a retry paid again. When the clocks came back, ledger time advanced
1 µs an entry until they caught up: no hold expired, no seal was written and no part retired. `ClockJumpsTest` shows both.

| Option | Why not |
|---|---|
| Refuse jumps: cap ledger time's pace | After a restart a jump looks like downtime, and after real downtime or a suspended laptop every timestamp would lag |
| An age counter in each claim | Changes three stored formats, and ages of different shards cannot be compared |
| Checkpoints of (age, time) | Keys outlive their retention by the checkpoint interval, which differs between a claim's shard and its result's |
| **Gaps in ledger time** | Chosen |

**Choice.** Each log entry has 16 more bytes: a reading of its leader's monotonic clock. Whatever ledger time advances
beyond that is a gap, and the horizon of keys skips gaps. Claims, results and the store still go by ledger time, so no row
changed. A shard keeps at most 32 gaps; less than 1/1024 of the window (84 s) waits in one running sum.

- A second payment needs the *claim* to be forgotten. A result's shard that forgets first answers 503, so the two need not
  agree on ages.
- The window for a first execution stays in ledger time, so a payment is always made a whole retention before its claim can
  be forgotten. A claim whose window has passed with no result can never get one, so the key's shard may safely replace it:
  with a fresh one if by its own count less than the window has passed, and otherwise with one that holds the refusal.

**Wrong guesses.**

- That a new shard could start with no gaps. Claims moved to it after a jump then expired at once. Starting it with one
  gap for all earlier time is safe, but kept moved claims for up to 32 days after their results, which is 503 all that
  while. It now inherits the source's gaps.
- That the janitor could age parked facts by its gateway's clock. The simulation (seed 634) had that clock a year ahead
  of the shard's, and a fact was dropped as unmatched.
- That the two oldest gaps could be joined when there are too many. With frequent gaps the joined one kept moving ahead of
  the horizon, and no key ever expired (seed 19420). The closest two are joined, and never the oldest.
- That the executing shard could stretch the window by the jumps that it saw. A shard that merely catches up with another's
  clock sees a jump too, while the claim really ages. Seed 25287 then paid a key twice within its retention. Renewing the
  claim replaced that.
- The store took its bucket width from the distance to the horizon, which now changes with every gap. It is given the
  key's life instead.

## Holds

Holds were first left to expire with a jump, since stretching them would let one be captured after the time that its caller
was given. But an expiry cannot be undone, so one bad time server ended every open hold of a ledger.

| Option | Why not |
|---|---|
| Age holds like keys, and allow captures meanwhile | A suspended machine looks like a jump, and there the date is right: the capture would be late |
| Use the keys' gaps, and refuse captures meanwhile | They include downtime and up to 84 s of loose time. Every stop, even an upgrade, would delay releases |
| Cap ledger time's pace | As above |
| **Put off the release by the leaps since the hold was placed; let the leader's date decide a capture** | Chosen |

A **leap** is a step of over a second that a running stopwatch did not see, or that another shard's time caused. Between a hold's
`expires` and its real end, the shard does nothing that cannot be undone unless both clocks allow it. Whichever is wrong, that
costs only time. Each leap is one row, and a deadline moves only when it falls due, so no stored row changed. Entries of earlier
releases note no leap, and replay as they first ran. Four cases of `ClockJumpsTest` fail without it.

**Not cured in 0.3.0.** Between two leaders no stopwatch runs. A step there counts as a leap only beyond seven days, which catches a
machine that boots in the wrong year and spares a weekend's stop. A smaller jump at that very moment still ages holds.

## Wrong clocks in 0.4.0

Two faults were left. If every clock was a year ahead for two seconds, payments were dated next year for 64 years. And nodes that
restarted two hours ahead expired every shorter hold.

| Option | Why not |
|---|---|
| Put the ten minutes' doubt in the shard's state | Each election would have to tell downtime from a jump, and webhooks would still go by the wrong date |
| Doubt jumps in both directions | A node that boots with a wrong date would keep it for ten minutes after it was corrected |
| **Each node doubts its own jumps ahead, and the shard refuses any step of over a week** | Chosen |

The median then does the rest: while a majority runs, it outvotes a node that restarts into the wrong date. A node that saw a jump last ten
minutes, and finds ledger time behind by no more than that, moves the time to the median as an operator would. (The first
version asked for the very same amount, and failed on real nodes whose ledger time was two hours ahead to begin with.) At first that too was left to an operator, but
a cluster that boots with an old date and is then corrected would have dated its payments wrongly until somebody looked. A shard
that is added later takes its first time from the others, or it would drag a lagging ledger ahead.

Every unseen step of over a second is now a leap, downtime too. So that elections do not lengthen holds, a new leader carries on the
stopwatch from the last entry that it applied. The price is that after a real outage a hold keeps its funds for the rest of its time,
though it can no longer be captured.

**A hold while the time lags.** While ledger time ignored the date, captures ignored it too, so a hold of ten minutes could be captured
after a stop of eight days. Comparing `expires` with the date would have refused every hold that is placed during the lag, since its
`expires` is in lagging time. So each change of the lag by over a second is now one row, and a capture compares the date with `expires` plus
the lag when the hold was placed. If the lag has shrunk since, the date was wrong then, and the smaller lag counts.

**A capture dated after its hold.** About one seed of whole nodes in 3,000 had a capture stamped a millisecond or two after `expires`. An election
had put the hold's release off, and the new leader's date was a little behind ledger time, which looked like clocks that had come back. Within a
second of ledger time, the later of the two now counts. Clocks that are wrongly set further back cannot be told from a jump that has ended, so the
model is told when a run may do that.

One seed in about 40,000 still captured 23 ms late. The leader's date is the median of its peers' last readings, and two answers that a cut had held up
set it back by over a second. A reading now counts as agreeing with the node's own clock if the round trip can explain the difference.

## Facts under a key that was used again

A fact that named an expired key went to whatever payment held the key now. A Stripe charge with no file even displaced the new
payment's own charge, since the older of two is bound.

| Option | Why not |
|---|---|
| Remember every key that ever made a payment | At 25,000 a second that is 65 billion more each month, for ever |
| Refuse every fact that is dated before its payment | Early facts are normal, and a card is authorised days before it is captured |
| Judge in the Stripe adapter | A notice that is parked meets its payment on the shard, with no adapter there |
| **The shard compares the notice's times and amounts with the payment, once the ledger is older than a key's life** | Chosen |

A fact's limit is a day, because one that came at once would have been given up by then. A charge of the right amount gets half a key's
life, which is where an earlier use becomes the nearer explanation. The comparison counts only time that a replica saw, and allows for
ledger time that is ahead of the date. Otherwise one wrong clock would have turned every dated fact into an exception for years.

## Clocks that disagree, in 0.6.0

Ledger time follows the median clock of a shard's replicas and never goes back. One wrong clock changes no answer, though a
leap can [cost time](../docs/using/promises.md#durability). A leader knows the other clocks only to within a round trip, so
ledger time may be off by that much.

If only two clocks are heard and they differ, ledger time keeps its own pace between them. An `as_of` that it has not reached counts as the future, whatever the clocks say.
A new ledger takes its first time from the clocks of shard 0, and its other shards start from that.

While a jump is in doubt, a notification gets 503 if its signed time is fresh by the old time or by the new, but not by both. So it
does if a node hears only one other clock and the two disagree about it.
When ledger time follows a jump, pending payments may be listed as overdue, but no key expires and no money moves.

A leader stamps entries with the median of its replicas' clocks, so one wrong clock per shard changes nothing. If only two
clocks can be heard, it takes the earlier: ledger time may then run slightly slow, but never jumps ahead. `status` reports a clock
that is 5 s off.
