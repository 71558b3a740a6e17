# A hold's two ages

**Problem.** Up to 0.5.0 a hold had one age: ledger time, less the [leaps](key-age.md#holds) that no stopwatch saw. Each new case of wrong clocks got a correction of that age: lags, ties, steps that were
taken back, and the word of a replica that had seen an outage. Each correction guessed whether a step of the date was a stop or a jump, and each wrong guess ended a hold early or let it be captured late.
Eight tests were expected to fail, and [one wrong clock with some restarts](bugs/hold-ends-early-after-restart.md) ended new holds early on real processes.

The first two rows come from a prototype, which ran the 68 cases of `HiddenStopsTest` and `ClockJumpsTest`.

| Option | Result |
|---|---|
| One deadline, by a time that the replicas' clocks agree on | The simplest, but it ended holds early in about 20 cases. It assumes that most clocks are never wrong together |
| **A least and a greatest age, and a wait between them** | Three known bugs went, 19 passing cases became waits, and only [the impossible case](indistinguishable-histories.md#a-stop-during-which-the-clocks-go-back) was answered wrongly. Chosen |
| Stop a node whose clock differs from most | Not tried. It does nothing when most are wrong, or after a full stop |
| More corrections | Not tried. The remaining cases were pairs of histories that look alike, so a correction for one breaks the other |

**Choice.** From cluster version 6 a shard keeps counts that are never corrected (`HoldClock`), and a hold notes what each will read at its end (`HoldDues`). The least age is what stopwatches saw.
The greatest adds each stop as the clocks measured it, any lead of the clocks while it lasts, and whatever else ledger time has advanced. An expiry needs the least, and a capture needs the greatest, so a
wrong clock can only widen the wait between them. The old rules stay in `OldAges` and `OldLeaps` for replay, and give each open hold its two ages at the upgrade.

**Where the first design was changed.**

- It refused new holds while the clocks had a lead, as after a stop of over a week, or with one node down and another's clock ahead. They are served instead. A further count leaves out the part of a lead that is older than the hold.
- It took a stop's length from the date's step, which is nothing if the date went back. Clocks that are earlier after a stop than before have measured nothing, so every hold from before that stop now waits.
- It kept `Timekeeper` as it was. But a later leader could add an outage that the log had left out, so the stopwatch was no lower bound. A replica now carries it on only if it is in step with one that led.
- It carried each open hold's two ages over from version 5. An independent tester, a model, then captured 20 holds of 50 s at 58 s, since those rules had taken a step back for the undoing of a stop.
  A carried hold's greatest age now counts every leap and every step ahead in its life, with no correction. That alone left wrong answers in 13 of 3,000 random stories, since version 5 did not note whether a step back came in a stop.
  So a hold that has lived through any step back waits, and none of the 3,000 fails. One that was placed while ledger time lagged may wait too, if that time caught up before the upgrade.
- Ledger time is a count apart from the clocks'. Adding them would count a stop twice, once as the date's step and once as another shard's time.

**A wrong guess.** At first any lag of ledger time let a capture be dated after `expires`. Whole-node seed 62000016 then had one dated 0.2 s late, though in time by its real age. As in 0.5.0, making up less than a second now excuses nothing.

**What it cost.**

| Bytes of rows and records that a shard reads and writes | Version 5 | Version 6 |
|---|---|---|
| An entry with only a tick | 102 | 146 |
| An entry with one payment | 516 | 560 |
| A hold and its capture, in two entries | 1,135 | 1,494 |

These are means of 1,000, by the test fixture `OneShard`. So each log entry writes one more row of 44 bytes, however many payments it has, and a hold is listed three times. CPU was not measured.

- A hold that a jump carried past its time can no longer be captured once the clocks are back, if ledger time followed the jump. Its caller must void it and place another.
- An outage that only a cut-off replica saw now puts off an expiry by its length, even if that replica returns. That takes two faults at once.
- With right clocks, faults of a minority cost nothing. `HoldTimingTest` kills, pauses and cuts off minorities for 160 s, and then demands a capture 250 ms before a hold's end, and its funds 250 ms after.
- The server lost `Outages` (78 lines). The old rules could only be frozen.

**The model** used to allow an hour for wrong clocks. It now judges both ends of a hold by the callers' own clock, to a second. Its one excuse for a late capture is a step back of most clocks, by under 30 s and within 30 s of a restart.

## The exact rules

- Its **least age** is the time that its shard's replicas saw pass. That leaves out a jump, a suspended machine, over a minute with no
  leader, and an outage that no replica of the new majority ran through.
- Its **greatest age** adds each such stop as the clocks measured it, or as a running replica did if that is longer, and each jump that ledger time followed. A jump that it has not followed
  counts while it lasts. If only two clocks are heard, the later one counts. For a hold from before cluster version 6, every step ahead until then counts for good, and a step back of over a second counts as its whole life.

With right clocks the two ages are the same to within a round trip, also while a minority is killed, paused or cut off. After a full stop, a hold keeps its funds for as much longer
as the stop lasted. One that a jump has carried past its time must be voided and placed again. So must every open hold if the clocks are over a second earlier after a stop than before it.

No hold ends before its `expires`. While ledger time runs slow, a hold has had its `expires_in` a little earlier, and a capture gets 503 from then on.
A hold that is placed while ledger time lags has an `expires` that lags as much, and still has its whole `expires_in`, also once ledger time has caught up.

Version 7 also allows for [clocks that are set back during a full stop](bugs/clocks-set-back-hide-a-full-stop.md), and counts [a long outage that two machines saw](bugs/hold-outlives-long-partition.md).
These rules assume that [most monotonic clocks](bugs/slewed-clock-expires-holds-early.md) keep their rate.
