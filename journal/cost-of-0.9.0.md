# The cost of 0.9.0's fixes

Each bug's own file says what its fix costs in waits or formats. This page has the costs that were timed.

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
