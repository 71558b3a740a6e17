# The cost of 0.9.0's fixes

Each bug's own file says what its fix costs in waits or formats. This page has the costs that were timed.

## All the fixes together

Release 0.8.0 against 10e52805c, in turn, on one machine of 32 cores with three nodes. The load was `payledger bench --client --rate 25000,150000 --warm-up 15 --seconds 20 --customers 200000`,
and every answer and final balance was right. Times are in ms.

| | 0.8.0 | With the fixes |
|---|---|---|
| Seconds for which the machine's cores waited for their host | 49 / 0.7 / 0.8 | 4.8 / 0.7 / 1.3 |
| 25,000 a second: median | 8.3 / 6.2 / 6.3 | 8.7 / 7.3 / 7.3 |
| p99 | 28.0 / 14.3 / 15.0 | 19.8 / 16.6 / 18.2 |
| 150,000 a second: median | 18.9 / 15.6 / 13.0 | 15.1 / 13.2 / 13.2 |
| p99 | 113.6 / 36.6 / 31.3 | 37.3 / 36.2 / 30.4 |
| Nodes' CPU for a payment, µs | 87.3 / 78.5 / 77.3 | 82.1 / 81.6 / 82.5 |

The ranges overlap. The two quiet pairs suggest 1 ms more in the median at 25,000, which the second fsync explains, and 4 to 7% more CPU at 150,000.

## Recording every commit

This is [the second fsync](one-fsync.md#taken-out-in-090) by itself: the commit before it against its own, in turn, on one machine of 32 cores with three nodes. The load was
`payledger bench --client --rate 25000,180000 --warm-up 12 --seconds 15 --customers 200000`, and every answer and final balance was right. Times are in ms.

| | One fsync | Always recording |
|---|---|---|
| Seconds for which the machine's cores waited for their host | 304 / 61 / 0.6 | 82 / 0.8 / 0.6 |
| 25,000 a second: median | 21.9 / 9.2 / 6.3 | 11.4 / 8.5 / 7.7 |
| p99 | 75.9 / 37.3 / 16.0 | 29.8 / 19.1 / 18.1 |
| 180,000 a second: median | 4,383 / 31.1 / 18.3 | 51.1 / 19.0 / 21.5 |
| p99 | 5,866 / 104.7 / 42.3 | 118.5 / 45.4 / 52.9 |

The host was busy for the first three runs, and the ranges overlap, so this shows no change. The three quiet runs suggest a cost of 1.4 to 2.2 ms in the median at 25,000, which agrees with what
the shortcut was measured to gain. They also suggest 3 to 10 ms in the p99 at 180,000, from a single run of the old code.

## Comparing a charge with its notifications

One fix made each Stripe event that says a charge has collected read one more row, on a third shard. That read [has since gone](bugs/one-charge-confirms-two-payments-if-notified-first.md) for the platform's own
account. Release 0.8.0 and the code with and without the read ran in turn, on one machine of 32 cores with three nodes. The load was
`payledger bench --client --customers 1000 --cards --stripe --rate 10000 --warm-up 22 --seconds 10`, which is about 20,000 events a second. No answer or final balance was wrong.

| | 0.8.0 | With the read | Without it |
|---|---|---|---|
| Seconds for which the machine's cores waited for their host | 1,071 / 1,081 / 311 | 3,024 / 767 / 319, for both columns | |
| Notifications: median, s | 29.2 / 25.8 / 5.2 | 50.6 / 12.3 / 0.41 | 37.6 / 1.06 / 0.28 |
| p99, s | 38.3 / 37.6 / 11.4 | 63.0 / 19.0 / 1.07 | 46.5 / 1.99 / 0.68 |
| Nodes' CPU for a payment, µs | 992 / 1,149 / 1,781 | 814 / 1,346 / 1,854 | 1,102 / 1,709 / 1,923 |
| Requests with no answer after a minute | 0 / 0 / 0 | 25,099 / 0 / 0 | 372 / 0 / 0 |

**This measures the host, and shows neither a cost nor a gain.** The cores waited for 10% to 47% of each run, all three versions fell behind, and the ranges overlap. The host grew quieter throughout, which
favours each column over the one before it. The read was taken out because it made an event need a third shard. It should be timed again on a quiet host, or at a third of this rate.

What can be counted is exact. Such an event made one read more than in 0.8.0, and now makes none more, unless its account is a connected one, its charge has been notified, or its shard has been forced. A notification that
comes before the charge has a payment makes one more commit.
