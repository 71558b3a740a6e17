# What the rules of version 6 cost

Each rule's own entry says what it costs an operator or a caller. This one measures them together on the main job. [The last section](#after-the-speed-work) compares 0.6.0 as a whole with 0.5.0.

Each run was `payledger bench --client --rate 50000,100000,150000 --warm-up 5 --seconds 20 --customers 200000 --merchants 5000`, on a new cluster of three nodes on one 32-core AMD EPYC machine that
ran nothing else. The two versions took turns, three times each. These are the figures of the last step, in which both took all 150,000 payments a second. Every answer and final balance was right.

| Version | Server CPU for a payment, µs | Client CPU, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 0.5.0 (799eb6ad) | 76.0, 76.4, 74.7 | 42.8, 40.7, 39.8 | 24.3, 17.5, 16.4 | 81.9, 36.7, 34.6 |
| Milestones, ages of holds, matching and the bounded client (e1995080) | 75.8, 76.0, 76.7 | 41.7, 41.4, 40.5 | 20.3, 17.8, 17.1 | 44.9, 40.0, 36.7 |

The first run of each shared its host's cores with other work. The ranges overlap, so this shows no change. But the ledger was new, and one cost appears only with age:
[the search for a key's earlier uses](reused-keys.md).

Single requests were measured later with `payledger bench --rate 25000,50000,50000 --warm-up 6 --seconds 10 --customers 200000 --merchants 5000`. The host was busy at first and grew quieter with each run, and CPU for a payment falls as
requests pile up. So only the last pair can be compared, and it differs by 1%. The first run of 0.5.0 did not keep up.

| Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|
| 0.5.0 (799eb6ad) | 257.4, 287.5, 304.5 | 6,255, 10.7, 8.8 | 8,790, 46.2, 21.8 |
| All the rules (b4dbe3a4) | 280.6, 307.8, 307.6 | 17.1, 8.8, 8.6 | 66.8, 23.6, 20.8 |

## Past the peak

That command had made the client of 0.5.0 collapse on a noisy host. Here it did not, since 150,000 a second was below the peak. So we held nodes and load to twelve cores, and ran
`--rate 50000,100000,150000,200000,50000 --seconds 15` in the same way.

| Version | Server CPU at 100,000 a second, µs | Taken of 200,000 a second | Longest wait then, s | Most threads | p99 in the step after, ms |
|---|---|---|---|---|---|
| 0.5.0 (799eb6ad) | 72.9, 71.2, 72.5 | 138,000, 157,000, 179,000 | 7.9, 6.5, 4.7 | 96, 91, 81 | 43.9, 20.1, 28.6 |
| Judged orders and the shared horizon too (27533ae5) | 70.7, 70.7, 73.2 | 148,000, 165,000, 98,000 | 8.6, 5.2, 10.3 | 85, 101, 76 | 19.9, 19.7, 18.3 |

Neither collapsed, so these runs say nothing for [the client's bounds](client-bounds.md). They do show that both versions lose rate past their peak, and the worst run was
the new one's. In it a payment cost the nodes 66 µs instead of about 45, with no resend. We have not found why.

## After the speed work

We then compared 0.5.0 (799eb6ad) with 0.6.0 (74cd264a) on the benchmark machine, in turn, three times each. Each run had a new cluster from `payledger up` with the defaults, so only 0.6.0 kept an archive.
Each version used its own generator. These commands ran one after another, each with `--dir`, `--pids` and `--customers 200000 --merchants 5000`:

```sh
payledger bench --client --rate 50000,100000,100000,25000,100000,130000,160000,200000 --warm-up 1 --seconds 4
payledger bench --rate 40000,25000,50000,70000,90000 --warm-up 1 --seconds 4
payledger bench --payments-alone --batch 1000 --minimal --flat-out --warm-up 4 --seconds 5
```

Every answer and final balance was right in all six runs, and no request was resent or left unsent. **The steps are too short for headlines, and the host was shared.** In runs of 132 to 137 s, the machine's
cores waited for the host's for 39, 4 and 293 s in all with 0.5.0, and for 3, 15 and 339 s with 0.6.0. Slashes separate the three runs, in that order. A star marks a step that was there to warm up.

| Load, offered a second | Version | Taken, thousands a second | p50, ms | p99, ms | Server CPU for a payment, µs | Generator's CPU, µs |
|---|---|---|---|---|---|---|
| Client, 50,000\* | 0.5.0 | 53.7 / 51.5 / 52.2 | 42.7 / 28.9 / 41.3 | 270.6 / 327.9 / 253.2 | 325.1 / 344.2 / 347.6 | 86.1 / 83.5 / 81.4 |
| | 0.6.0 | 52.8 / 55.0 / 53.3 | 27.4 / 141.6 / 753.2 | 323.1 / 576.5 / 1006.1 | 349.0 / 346.2 / 313.6 | 59.1 / 59.4 / 82.1 |
| Client, 100,000\* | 0.5.0 | 100.2 / 100.1 / 100.1 | 84.9 / 19.2 / 24.8 | 1073.2 / 134.4 / 292.1 | 189.9 / 187.4 / 185.8 | 58.3 / 50.3 / 50.9 |
| | 0.6.0 | 100.3 / 100.2 / 100.4 | 12.7 / 13.0 / 55.1 | 35.4 / 36.9 / 164.7 | 174.5 / 169.3 / 173.6 | 41.8 / 43.4 / 40.1 |
| Client, 100,000\* | 0.5.0 | 100.1 / 100.1 / 100.1 | 12.3 / 11.7 / 15.1 | 42.5 / 26.4 / 48.2 | 104.5 / 98.7 / 103.8 | 50.2 / 50.1 / 50.7 |
| | 0.6.0 | 99.8 / 100.1 / 99.6 | 8.7 / 8.6 / 22.8 | 21.6 / 20.8 / 68.4 | 104.1 / 95.2 / 119.4 | 41.3 / 40.0 / 41.7 |
| Client, 25,000 | 0.5.0 | 25.0 / 25.0 / 24.9 | 7.1 / 6.2 / 7.6 | 18.6 / 11.2 / 15.8 | 274.9 / 250.0 / 274.8 | 112.6 / 111.3 / 112.8 |
| | 0.6.0 | 25.0 / 25.0 / 25.0 | 5.5 / 5.7 / 6.8 | 11.6 / 11.7 / 15.7 | 218.3 / 215.5 / 239.4 | 89.2 / 88.8 / 91.1 |
| Client, 100,000 | 0.5.0 | 99.7 / 100.0 / 99.5 | 13.2 / 12.3 / 19.7 | 52.7 / 29.1 / 48.3 | 112.0 / 110.5 / 96.6 | 51.6 / 50.4 / 49.4 |
| | 0.6.0 | 100.0 / 99.9 / 100.3 | 9.2 / 8.8 / 12.9 | 23.4 / 22.4 / 36.6 | 103.6 / 97.8 / 103.1 | 40.6 / 40.0 / 41.6 |
| Client, 130,000 | 0.5.0 | 129.5 / 129.7 / 130.4 | 16.3 / 14.0 / 38.0 | 108.3 / 30.2 / 114.5 | 77.9 / 75.7 / 71.4 | 44.8 / 44.3 / 43.9 |
| | 0.6.0 | 130.1 / 129.9 / 129.4 | 9.5 / 9.4 / 24.3 | 21.3 / 27.7 / 78.3 | 87.4 / 78.0 / 78.4 | 38.6 / 36.2 / 38.1 |
| Client, 160,000 | 0.5.0 | 159.3 / 159.6 / 158.7 | 22.4 / 21.7 / 62.3 | 88.9 / 54.5 / 164.4 | 71.8 / 76.1 / 66.9 | 42.2 / 40.4 / 39.2 |
| | 0.6.0 | 160.1 / 159.9 / 161.1 | 10.6 / 11.2 / 33.2 | 25.5 / 27.2 / 99.9 | 79.9 / 77.7 / 76.3 | 37.5 / 37.0 / 35.4 |
| Client, 200,000 | 0.5.0 | 196.3 / 198.9 / 192.0 | 55.8 / 35.5 / 90.8 | 292.6 / 110.0 / 383.5 | 58.8 / 55.4 / 57.4 | 41.3 / 36.6 / 38.1 |
| | 0.6.0 | 199.6 / 198.2 / 199.1 | 19.2 / 15.4 / 39.0 | 55.4 / 67.1 / 120.1 | 72.8 / 70.8 / 64.8 | 34.3 / 34.3 / 33.2 |
| Single, 40,000\* | 0.5.0 | 40.0 / 39.9 / 40.2 | 9.2 / 7.2 / 17.9 | 50.0 / 28.1 / 50.8 | 356.9 / 353.0 / 282.8 | 149.9 / 146.9 / 159.5 |
| | 0.6.0 | 40.1 / 39.9 / 40.1 | 6.0 / 9.0 / 19.1 | 20.6 / 31.3 / 56.4 | 298.8 / 302.4 / 268.7 | 133.0 / 138.2 / 146.2 |
| Single, 25,000 | 0.5.0 | 24.9 / 25.1 / 25.0 | 6.2 / 5.4 / 14.4 | 18.0 / 11.8 / 38.9 | 517.2 / 501.8 / 452.1 | 144.9 / 137.9 / 171.9 |
| | 0.6.0 | 24.9 / 25.1 / 24.9 | 5.3 / 5.1 / 22.0 | 12.3 / 12.6 / 64.4 | 455.2 / 463.0 / 407.1 | 132.4 / 129.7 / 157.5 |
| Single, 50,000 | 0.5.0 | 49.8 / 49.8 / 49.9 | 10.5 / 7.3 / 25.0 | 34.1 / 17.3 / 77.6 | 283.7 / 303.9 / 244.9 | 114.6 / 105.8 / 120.0 |
| | 0.6.0 | 49.8 / 50.0 / 50.1 | 7.8 / 6.7 / 19.3 | 21.6 / 17.3 / 58.3 | 275.5 / 261.6 / 234.5 | 104.0 / 99.2 / 105.6 |
| Single, 70,000 | 0.5.0 | 69.8 / 69.9 / 69.8 | 15.6 / 9.6 / 29.1 | 97.0 / 25.8 / 122.2 | 221.0 / 227.0 / 195.6 | 96.7 / 85.3 / 97.0 |
| | 0.6.0 | 70.1 / 70.1 / 69.8 | 10.1 / 8.7 / 22.5 | 73.3 / 22.1 / 147.7 | 200.6 / 199.6 / 186.1 | 88.9 / 82.3 / 89.6 |
| Single, 90,000 | 0.5.0 | 90.1 / 89.9 / 82.3 | 22.8 / 15.9 / 146.6 | 85.5 / 66.9 / 473.9 | 180.3 / 184.8 / 167.4 | 80.6 / 78.8 / 87.2 |
| | 0.6.0 | 89.7 / 89.8 / 90.0 | 12.5 / 12.8 / 30.7 | 31.5 / 85.7 / 95.2 | 163.6 / 162.0 / 152.0 | 77.3 / 77.8 / 79.3 |
| Batched, flat out | 0.5.0 | 301.9 / 450.6 / 370.0 | 134.1 / 104.6 / 128.6 | 334.1 / 149.1 / 176.0 | 27.2 / 20.7 / 26.1 | 3.1 / 2.3 / 3.0 |
| | 0.6.0 | 522.9 / 569.1 / 445.3 | 90.4 / 83.0 / 106.8 | 133.9 / 124.5 / 157.1 | 24.2 / 22.2 / 28.2 | 2.5 / 2.5 / 3.1 |

**These runs meet none of the four goals.** For each goal the two versions' ranges overlap, so they do not establish a gain either.

| Measure | 0.5.0 | 0.6.0 | Goal |
|---|---|---|---|
| Through the client: the highest step with p99 within 50 ms, thousands a second | 25 / 130 / 100 | 160 / 160 / 100 | Twice |
| The same as single requests | 50 / 70 / 25 | 90, though it missed at 70 / 70 / none | 1.5 times |
| Batched, flat out, thousands a second | 302 / 451 / 370 | 523 / 569 / 445 | 2.5 times |
| The median at 25,000 a second through the client, ms | 7.1 / 6.2 / 7.6 | 5.5 / 5.7 / 6.8 | Under half |
| The same as single requests | 6.2 / 5.4 / 14.4 | 5.3 / 5.1 / 22.0 | Under half |

Pair by pair, 0.6.0 had the lower p50 and p99 through the client at every measured step from 100,000 a second, and took 1.2 to 1.7 times as many batched payments. The busy third pair accounts for most of the overlap,
so longer runs on a quiet host may well show a gain. Some ranges do not overlap:

- **Better.** The generator with the client takes less CPU at every measured step, by 6 to 21%, though it also has half as many threads now. The nodes take less at 25,000 through the client, and at 90,000 single requests.
- **Worse.** The nodes take more CPU for a payment through the client from 130,000 a second, and 13 to 28% more at 200,000. Shorter waits make smaller batches, and the archive is new, but we have not measured either's share.

The first step on a new cluster also had a higher p99 with 0.6.0 in every pair, and in two of them a much higher median. We have not looked into why.
