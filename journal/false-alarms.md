# Elections beside a live leader

## The problem

Three one-core machines took 117,000 batched payments a second with 48,000 outstanding, but 91,000 to 98,000 with 96,000. In the slower runs the lead changed 10 to 17 times in 150 s, and the rate fell by a third or more for seconds each time.
Only one to three of those were handovers by the rules for slow machines. The rest were elections after 200 ms of silence, each followed by a handover back. Release 0.7.0 did the same.
A [fault test on full cores](fault-runs-of-0.8.0.md#where-the-time-of-settling-goes) had 199 changes of leader in 90 s with no fault.

**A wrong guess** was the collector. It explains two of 0.7.0's elections in one run, with pauses of 203 and 233 ms. This release had no pause over 150 ms, and as many elections. We did not find which long turn or queue makes the silence.

## Options

| Option | Outcome |
|---|---|
| A longer timeout for all | Not built. Every paused leader and lost region would cost that much more |
| Wait longer for a leader that has stalled once | [Tried in 0.3.0](own-consensus.md), and removed for its slower failover |
| Count every change of leader | Not built. Starts and planned handovers would count |
| Wait longer from the second false alarm in five minutes | Built in f93e7262, and removed in 1b0f4c21 |

A follower sees a false alarm when a leader that it had given up on is heard within 2 s. The third replica may never hear it, so a leader that is deposed while it still leads counts one too. Then any majority of three has a replica that knows.

## Result

The same build ran with and without the rule, in turn, on three one-core machines, flat out for 60 s with 144,000 payments outstanding. Their hosts took 5 to 14%. Every answer and final balance was right.

| | Without | With |
|---|---|---|
| Payments a second | 88,200 / 84,000 / 76,200 | 91,400 / 93,600 / 91,900 |
| Leaders, with those of the start and of handovers | 4 / 5 / 8 | 5 / 1 / 6 |
| p99, s | 5.7 / 5.7 / 4.5 | 5.3 / 5.1 / 5.6 |

That is about a tenth more under overload, from three pairs, and the counts of leaders overlap. Most of the loss beside 48,000 outstanding remains: a quarter of the payments waited two seconds for room, were refused, and came again.

## Why it was removed

We took the price to be 0.6 s more for one silent failure. A model that tested the rule on real processes found a higher one. Once the wait had grown, a leader that stopped for 600 ms in every 1,200 kept the lead for
over 12 s, and half of the payments were slow. Without the rule it is replaced at once. The [rule for stalls](withheld-time.md) counts at most 100 ms of each, so it had relied on the election for longer ones.
A leader also counted a pause of any length as a false alarm, since its clock stands still meanwhile.

That breaks a promise under one machine's fault, to gain a tenth under overload. So the timeout is fixed again, and the elections are a known issue. The next try should end the silence and not bear it:
find the long turn or queue, or send heartbeats past it. [That was done later](starting-and-returning.md#heartbeats-in-a-long-turn).
