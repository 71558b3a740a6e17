# What the rules of version 6 cost

Each rule's own entry says what it costs an operator or a caller. This one measures them together on the main job.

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
