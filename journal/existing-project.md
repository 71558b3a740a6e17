# The existing project's real bottleneck

## Problem

payledger began from a question about [Idempotent-Transaction-Engine](https://github.com/Harsh81181/Idempotent-Transaction-Engine)
(commit 8ab6f0e; Spring Boot on MySQL): why is it slow, and would tuning it reach 25,000 payments/s with 6,000 of them
to one merchant? None of its code is used here.

It needed five fixes before one payment succeeded. It has no fee account, notifications or replication, and it accepts
a reused key with another body.

## What was measured

In January 2027, on 8 cores of a machine that carried other load, so trust the ratios more than the figures. The
project's pattern was then rebuilt on PostgreSQL, where each suspect could be removed on its own.

| design | variant | payments/s |
|---|---|---|
| The project | uniform traffic | 1,197-1,289 |
| | all to one account | 124-158 |
| | all to one account, without audit rows | 124-186 |
| Its pattern on PostgreSQL | one fee row | 364-455 |
| | without audit rows | 500-559 |
| | fee split in 256 rows | 4,158-4,474 |
| Tuned PostgreSQL: one round trip, quorum commit | hot rows unsplit | 641-691 |
| | hot rows split | 10,195-12,248 |

Its reconciliation runs one query for each account: 195-218 s for 1 million accounts, so over 3 hours for 60 million.

## Finding

The audit rows were the obvious suspect, and the wrong one: without them the hot account is hardly faster. The
bottleneck is **the hot row's lock, held through 11 statements and the durable commit**. Payments to one account go one
at a time, each paying for a disk flush. A fee account makes every payment such a payment.

Cutting the 11 statements to one round trip gives under 2x, since the lock still spans the commit. Splitting the hot row
gives 10x to 17x.

## Choice

Remove the shared row, and don't tune the lock. A credit can never fail, so a payment's merchant and fee entries go to
sub-accounts on the payer's shard. A shard has one writer and commits many payments with each flush, so no payment
waits for another's commit. The audit reads only new entries, so its cost does not follow the number of accounts.
