# A payee's first payment on a shard

## Problem

A shard asks an account's home before it first posts to it, and again after the part has retired. Such a payment took four
replicated steps in a row, not two: claim, execute and be told what is missing, join, and execute again. With three shards these
payments [set the p99 of a short run](batching.md#where-a-payment-waits). With hundreds they never become rare, since most merchants
are paid less than once in ten minutes on each shard. A batch waits for its slowest item, so nearly every batch took four.

## Options

The gateway knows the payer's shard before the claim, so it can ask the payee's home for an **invitation** meanwhile. That is a
needless command whenever the part is open already, so the question is when to ask. Commit d96ffa0 has every policy, under
`-Dinvitations=`, and ff3dc2a removed the losers.

`StepCountTest` sends payments to Zipf merchants through real gateways and shards, with three gateways a shard, while parts open
and retire. These are minutes 15 to 20 at 1,000 payments/s. Each cell is the share of requests that took over two steps, and the
commands for a payment. They were measured afterwards at d96ffa0, and repeat exactly.

| invite | 300 shards, 40,000 merchants, single | 32 shards, 4,000 merchants, batches of 100 | 8 shards, likewise | 32 shards, 200 merchants, likewise |
|---|---|---|---|---|
| Never, as in 0.2.0 (`never`) | 42.7%, 2.85 | 99.8%, 2.08 | 32.5%, 1.88 | 0, 1.97 |
| Always (`always`) | 0, 2.99 | 0.03%, 2.94 | 0, 2.75 | 0, 2.94 |
| Unless this gateway has paid the payee lately (`seen1`) | 2.6%, 2.57 | 80.2%, 2.14 | 20.7%, 1.91 | 0, 1.97 |
| Unless it has three times (`seen3`) | 0.17%, 2.62 | 16.5%, 2.22 | 6.3%, 1.96 | 0, 1.97 |
| **Until the home's answers show that it is needless** (`span`) | 0.08%, 2.60 | 9.9%, 2.19 | 9.7%, 1.93 | 0, 1.97 |

The figure noted during the work, whose sizes were not kept, was a fall from 19% to 0.1%.

```sh
./mvnw -Dquick -pl ledger test -Dtest=StepCountTest -Dsteps.shards=300 -Dsteps.merchants=40000 -Dsteps.rate=1000
```

## Choice

A gateway stops inviting for a payee after five needless invitations in a row, or one that finds it open on 95% of the shards. Each
opening that was needed also pays for sixteen invitations, so they cease where parts are nearly always open.

Always inviting costs up to half as many commands again, even where it gains nothing. `seen3` is close, and has fewer slow batches on
8 shards, but in the larger clusters it is worse on both counts. On 300 shards the chosen policy even takes fewer commands than never
inviting, since an invitation replaces both the failed execution and the join.

The prices:

- The allowance of sixteen changed nothing in these steady states, and slows a cold start. In the first 30 s of the second column,
  32% of batches were slow with it and 2% without.
- A claimed order waits up to 25 ms for an invitation that it may not need.
- A payment that is refused can leave an empty part, which reads visit until it retires. The gateway delivers an opening that no order
  carried, since only a part's own shard retires it.
