# The Java client rested after each TLS record

**Found by** the benchmark with TLS and long names. We first suspected the names, but short ones were as slow. One shard at 30,000 a second did not show it.

**Cause.** A busy stream's reader rests for up to 4 ms unless more has probably come, which over TLS it judged by a full record. But a read gives one record, however many wait. So small records queued up, and the rest grew with the latency.

**Fix.** It asks the socket beneath TLS whether bytes wait.

These are single runs of `bench --client --long-names` against `up --tls` on 32 cores, with consecutive steps of 12 s and cold nodes. A build ran beside the start of the second. Every balance was right.

| Payments a second | p50, p99 before, ms | After |
|---|---|---|
| 30,000 | 373, 983 | 49, 370 |
| 60,000 | 223, 536 | 40, 147 |
| 60,000 | 256, 598 | 18, 41 |
| 120,000 | 144, 319 | 29, 82 |

That is still slower than without TLS. It has not been measured on warm nodes, or in alternating runs.

**Test.** `DuplexTest`.
