# What the fixes of 0.5.0 cost

Several fixes touch a payment's path: a look at the witness's file after each log write, eight more bytes in each entry, the fences' checks in each frame, a second check
of the API key after a late body, and the client's watch over its callbacks. They were measured together, and not one by one.

Each run was `payledger bench --rate 10000,25000,50000,50000 --seconds 10 --warm-up 10 --customers 200000 --merchants 5000`, on a new cluster of three nodes on one
32-core AMD EPYC machine that ran nothing else. The two versions took turns, four times each, and the figures are those of the last step.

| Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|
| 0.4.0 (dedaf329) | 280.6, 276.6, 281.9, 281.8 | 5.5, 4.8, 4.8, 4.8 | 27.6, 11.7, 11.0, 11.4 |
| Most of the fixes (25b5e896) | 285.7, 284.0, 286.0, 284.3 | 5.4, 5.2, 5.7, 5.1 | 12.3, 12.3, 14.4, 13.6 |

The median CPU rose by 1.4%, and the median latency by about half a millisecond. The first run of 0.4.0 shared its host's cores with other work.

The Java client's path was measured with `payledger bench --client --rate 25000,50000,50000 --seconds 10 --warm-up 8 --customers 200000 --merchants 5000`, in the same way but three times each.
The ranges overlap, so it shows no change.

| Version | Server CPU for a payment, µs | Client CPU, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 0.4.0 (dedaf329) | 141.5, 149.5, 134.9 | 77.5, 78.0, 76.9 | 5.3, 5.0, 5.0 | 20.1, 11.8, 11.5 |
| Later fixes too (4e86b4f1) | 137.2, 135.6, 142.0 | 76.8, 73.0, 75.6 | 5.5, 4.9, 5.4 | 11.2, 10.1, 11.3 |

Later fixes made [followers confirm every answer](bugs/leader-answers-from-a-wrong-row.md), and keep [a lasting row for each key](bugs/fact-goes-to-reused-key.md). They were measured together with the first
command, but with steps and a warm-up of 8 s, three times each. The first run of each shared its host's cores with other work.

| Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|
| Before them (4e86b4f1) | 285.4, 279.8, 274.4 | 5.8, 5.4, 5.0 | 35.5, 12.8, 11.1 |
| With them (051b8ef0) | 269.6, 296.5, 298.2 | 15.2, 7.0, 6.4 | 46.5, 15.8, 15.3 |

In the quiet runs, CPU rose by 7% and the median latency by 1.5 ms. At 25,000 payments a second, CPU rose from 480-491 to 558-623 µs.

All of these were then measured against 0.4.0 with `payledger bench --rate 25000,50000,50000 --seconds 6 --warm-up 6 --customers 200000 --merchants 5000`, in turn, three times each.

| Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|
| 0.4.0 (dedaf329) | 281.2, 288.2, 296.5 | 5.0, 5.1, 5.2 | 26.8, 12.8, 12.5 |
| With them all (d7ac379e) | 315.6, 305.6, 304.4 | 8.7, 7.6, 6.9 | 54.5, 17.3, 17.9 |

The median CPU rose by 6%, and the median latency by 2.5 ms.

The fixes after that touch a payment's path only lightly: each entry reads the clocks once more and looks at the store's backlog, and heartbeats carry what replicas know of each other's logs.
The limit on resident refunds starts to cost only after millions of payments, which these runs do not reach. They were measured together
with the same command. Three of the six runs shared their host's cores with other work, and are marked with a star. The quiet ones show no change.

| Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|
| Before them (d7ac379e) | 205.4\*, 304.8, 302.7 | 3,365\*, 7.1, 7.4 | 4,997\*, 17.7, 22.6 |
| With them (985bd03d) | 310.1\*, 305.1, 262.6\* | 8.5\*, 7.0, 13.5\* | 45.6\*, 16.5, 102.3\* |

One more fix lets a leader stop waiting for a follower that it knows to be silent. The ranges overlap, so it shows no change either.

| Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|
| Before it (985bd03d) | 297.7, 301.3, 309.7 | 11.1, 8.0, 8.7 | 47.9, 19.0, 19.0 |
| With it (67189354) | 293.5, 312.1, 309.0 | 12.4, 8.6, 8.1 | 26.9, 21.1, 19.9 |

The next fixes note the clocks' steps with each entry, have followers say how far they have applied, time a request from its arrival, and give small tables no huge pages. The first run of each, and the second before them,
shared their host's cores. The ranges overlap, so they show no change.

| Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|
| Before them (ce308398) | 273.7\*, 302.4\*, 305.9 | 15.3\*, 9.6\*, 9.0 | 56.7\*, 24.2\*, 22.9 |
| With them (b79f531b) | 258.9\*, 310.3, 306.5 | 23.3\*, 10.4, 8.3 | 60.4\*, 25.2, 21.1 |

After those, each log entry notes its moment for a later witness, and the keys' horizon has a floor. The first run before them shared its host's cores. The ranges overlap, so they show no change.

| Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|
| Before them (b79f531b) | 298.9\*, 310.0, 298.8 | 10.1\*, 9.4, 7.4 | 51.2\*, 24.3, 17.0 |
| With them (92543bb3) | 302.0, 301.4, 311.2 | 8.3, 8.1, 9.7 | 19.4, 17.7, 26.2 |

Last, a new key is checked against the slots whose claims a shard has passed. The first run before that shared its host's cores. These show no change either.

| Version | Server CPU for a payment, µs | p50, ms | p99, ms |
|---|---|---|---|
| Before it (92543bb3) | 290.8\*, 306.4, 312.7 | 9.8\*, 10.2, 9.1 | 44.6\*, 25.0, 24.3 |
| With it (8814b315) | 307.0, 302.3, 303.3 | 9.1, 8.9, 8.2 | 23.0, 21.2, 18.3 |
