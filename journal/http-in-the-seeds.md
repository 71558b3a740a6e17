# HTTP in the seeds

**Problem.** Four bugs of 0.8.0 lay where a new feature met an older rule, and testers found them all on real nodes. The seeds could not have. They had the rule of admission, and API keys on bare shards, but no batch that waits. Their gentle stop had no callers to close,
their `finalize` was not the route's, and they all began at midnight and ended long before the next.

| Option | Verdict |
|---|---|
| A model of a waiting batch, as `SimulatedLane` is of a connection | The bugs were in just the code that it would replace |
| All requests over HTTP | It would change every seed, and make each slower |
| **The production server without its sockets, for a few stories of new seeds** | Chosen. Its loop takes its clock as an argument, and its transport is no longer sealed. Nothing else in it changed |

Seeds from 150,000,000,000 have these stories beside their faults. Each has its own random stream, so lower seeds are as they were.

| Story | What must hold |
|---|---|
| Keys with a `max_in_flight` of one or two send large batches. The key is revoked, or the node stops gently | At most eight more of a batch's transfers are made after that, by ledger time. The model then accounts for every transfer |
| Merchants at T+1 ask for all that is payable, milliseconds before midnight. Bare shards have this too | Each gets whole days' sales, or nothing |
| A quarter of the seeds finalize through the route, and sell at its answer | Later terms withhold all of those sales |

## With the fixes taken out

| Bug | What was taken out | Seeds that caught it, less 150,000,000,000 |
|---|---|---|
| [A revoked key goes on paying](bugs/revoked-key-pays-from-waiting-batches.md) | `Exchange.resume` does not judge the key | 0 and 1, the first two. They made 262 and 48 more transfers |
| A stop closes a waiting batch (the same file) | `Exchange.resume` does not see the stop | 4 and 5, of the first six. They made 200 and 399 more |
| [A payout at midnight moves only part](bugs/midnight-payout-moves-only-part.md) | `Withholding` takes an earlier day's reports | On bare shards 0, 5, 6 and 7, of the first nine. They paid 100 or 200 of 400 |
| [Payments after `finalize` escape terms](bugs/payments-after-finalize-escape-terms.md) | `VersionBarrier.around` only raises the version | 15, 19 and 27, of the first seven that upgrade. Up to 500 of 1,200 escaped |

## What went wrong on the way

- **The last bug was missed by 22 seeds.** Its first mutant kept the barrier's read of a register, which waits for a quorum, and so for the very nodes that were late. Before we saw that, the story got a fault of its own: some nodes are starved for up to 150 ms as the version is raised.
  We did not try the true mutant without it.
- **Batches of up to 200 items were over before any revocation,** which waits two seconds for the leases. They now have up to 700.
- **The model alone passes the payout at midnight.** It accepts any amount between the least and the most that was payable, so the story has its own check.

## Still left out

Sockets, TLS, HTTP/2, streams, and the order of `Server.close`, whose steps the simulation repeats. Seeds that force a quorum have no HTTP, since a node then makes a rescue key with a secret that no seed repeats.
