# What the fixes of 0.7.0 cost the main job

Each run was `payledger bench --client --rate 50000,100000,150000 --warm-up 4 --seconds 10 --customers 200000 --merchants 5000`, on a new cluster of three nodes on one 32-core AMD EPYC machine that ran
nothing else. The two versions took turns, three times each. Both took all that was offered, and every answer and final balance was right. The host was shared: the machine's cores waited for it for 61, 1 and 1 s
with 0.6.0, and for 13, 1 and 1 s with the fixes.

| Offered a second | Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 50,000, cold | 0.6.0 (aab5d8b0) | 372, 371, 366 | 36.7, 11.0, 10.2 | 1,288, 162, 72 |
| | The first fixes (dfb527e1) | 380, 396, 399 | 15.3, 13.6, 11.4 | 374, 650, 258 |
| 100,000 | 0.6.0 | 113.9, 106.6, 110.6 | 11.1, 8.2, 8.6 | 39.6, 20.5, 21.2 |
| | The first fixes | 113.3, 112.0, 108.9 | 8.9, 8.7, 8.0 | 22.5, 21.7, 18.7 |
| 150,000 | 0.6.0 | 91.4, 83.0, 83.2 | 19.9, 10.4, 9.7 | 140.4, 33.4, 25.4 |
| | The first fixes | 84.2, 85.8, 81.7 | 10.8, 10.5, 10.0 | 30.3, 47.1, 25.3 |

A warm cluster shows no cost beyond the spread of the runs. A cold one took about 7% more CPU, and had a worse p99 in both quiet pairs. We have not looked for the cause.

The fixes were timed together, and not one by one. The mix has no card payments, refunds or Stripe events, so what those cost is not measured here.

## With the archive's claims and recorded commits

The same command then timed 0.6.0 against 001f4b06. Every answer and final balance was right. The cores waited for their host for 31, 5 and 1 s with 0.6.0, and for 7, 1 and 0 s with the fixes.

| Offered a second | Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 50,000, cold | 0.6.0 | 344, 368, 382 | 47.6, 11.6, 12.1 | 2,096, 214, 117 |
| | 001f4b06 | 379, 323, 323 | 21.4, 13.5, 14.0 | 596, 82, 173 |
| 100,000 | 0.6.0 | 124.5, 109.1, 105.4 | 10.3, 8.1, 8.0 | 44.1, 19.6, 19.8 |
| | 001f4b06 | 99.1, 98.3, 95.5 | 12.7, 11.7, 11.5 | 28.1, 26.0, 24.7 |
| 150,000 | 0.6.0 | 93.4, 81.2, 82.8 | 13.6, 9.6, 9.2 | 100.5, 26.3, 22.5 |
| | 001f4b06 | 76.3, 76.0, 72.2 | 16.8, 16.4, 14.3 | 43.5, 35.8, 31.5 |

In the two quiet pairs, a warm median is 4 to 7 ms longer. That is about what [the second sync](recording-commits.md) costs by itself.

## The fixes from 603e0c56 to fc0d44be

The same command, without its middle rate, timed these two in turn. Every answer and final balance was right. The cores waited for their host for 20, 3 and 1 s before, and for 35, 4 and 7 s after.

| Offered a second | Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 50,000, cold | 603e0c56 | 339, 363, 344 | 20.4, 18.6, 16.5 | 164, 149, 81 |
| | fc0d44be | 398, 359, 347 | 29.5, 18.1, 18.8 | 955, 190, 67 |
| 150,000 | 603e0c56 | 95.9, 80.9, 75.5 | 25.0, 18.7, 16.9 | 132.4, 43.5, 38.3 |
| | fc0d44be | 88.5, 78.1, 82.5 | 28.9, 16.8, 19.1 | 102.7, 42.8, 44.0 |

The warm medians lie within the earlier commit's range, so these runs show no further cost.

## The release

The first command timed 0.6.0 (aab5d8b0) against dd978a53, in turn. Later commits change nothing on this path. Every answer and final balance was right. The cores waited for their host for 71, 6 and 1 s with 0.6.0,
and for 10, 1 and 1 s with the release.

| Offered a second | Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 50,000, cold | 0.6.0 | 355, 359, 324 | 82.4, 12.3, 9.2 | 919, 53, 47 |
| | 0.7.0 | 380, 330, 319 | 26.0, 15.5, 13.2 | 631, 132, 107 |
| 100,000 | 0.6.0 | 113.7, 107.7, 109.4 | 11.5, 8.5, 8.7 | 48.7, 21.1, 20.9 |
| | 0.7.0 | 100.4, 97.4, 99.5 | 14.1, 12.0, 12.2 | 31.0, 25.1, 28.6 |
| 150,000 | 0.6.0 | 88.7, 79.9, 81.4 | 14.3, 9.9, 9.5 | 65.4, 31.1, 24.8 |
| | 0.7.0 | 78.7, 76.6, 75.8 | 18.3, 16.0, 16.2 | 41.9, 38.0, 40.1 |

In the two quiet pairs, a warm median is 3.5 to 6.7 ms longer, and a cold p99 is over twice as long. The highest rate that the release can carry was not measured.
