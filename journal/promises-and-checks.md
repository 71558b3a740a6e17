# Each promise and its check

[The model](../docs/internals/testing.md#the-model) judges the histories of [the fault test](../docs/internals/testing.md#the-fault-test) and of both simulations. "Chaos" marks what only the fault
test checks, and a name in lower case is a [scenario](../docs/internals/testing.md#scenarios). The last column names a bug that the check has been seen to catch: one
planted in a copy of the code, or a real one.

| [Promise](../docs/using/promises.md) | Check | Caught |
|---|---|---|
| An acknowledged write is on a majority's disks, and is never lost | The model: the final feed holds every acknowledged write, with the right entries. The simulation also looks at what a power loss would leave | Acknowledging before replication or before a sync; no fsync of the log or of a checkpoint |
| An old, empty, damaged or restored disk loses nothing | The model, under the disk faults of both; the scenarios for disks and copies | Voting from an empty or old disk; believing a copy of a node; 0.3.0 trusting a restored witness |
| Beside a dead node, a restart, a pause or a reboot stops no shard for good | `ComingBackTest`, `BenchingTest`; `restart-beside-dead-node`, `reboot-beside-dead-node` | Trusting no witness; 0.5.0 after a reboot |
| Only a present order forces a quorum, and on one node | The simulation's needless and rival orders, and the scenarios for orders | Obeying a stale order; peers that agree to every order; obeying while a peer is silent |
| Nothing is applied twice, edited or deleted | The model: the feed holds nothing that no client was told of, nothing twice, and what its followers saw during the faults | Skipping the key's claim; not recording a result |
| One key has one result, in any spelling of the body, and rejects another body | The model: duplicates race their originals, in chaos some with reordered fields, and every key is sent again at the end. At most one answer lacks `Idempotent-Replayed` | Not comparing bodies; a move of slots that drops new claims |
| A refusal is recorded too | The same | Dropping a refusal's record |
| A request that is wrong in itself records nothing | `ApiTest` | Claiming the key of an invalid request |
| A program that follows the client's manual pays no order twice | The model, with the [Java client](one-judge.md#the-java-client) in both simulations; `PaysOnceTest` | `Refused` after a 401, a 400 or a reused key |
| A key's first execution comes within its day | The model, for requests that are abandoned and come again | Executing a lapsed claim |
| A key is kept for its retention whatever the clocks do, and is then new | The model, as keys come again around their end. Chaos sends every key again after a jump of a year. `SharedHorizonTest` and `MovedKeysTest` | Half or twice the life; ageing keys by a jump |
| Every transaction and snapshot sums to zero | The model adds up each transaction, each snapshot's totals and each listing of balances | Crediting a merchant one unit too many, with the shard's own checks off |
| No account is overdrawn, held funds stay held, and debt is repaid first | The model replays every debit in ledger time, across shards | Ignoring debt in a debit |
| Accepted debits were affordable together | The model: some order that fits the requests' times must pay for them all without loans | 0.3.0 letting payouts spend a loan |
| A refusal is true | The model: its reason held at some instant while the request was open | Refusing without asking the account's other shards |
| Balances are exact at any size | `SplitAccountsTest`, `ApiTest` | Sums that wrap at 64 bits |
| A hold ends once and on time, and a transfer is reversed once | The model, as callers race captures, voids, expiry and reversals | Capturing after expiry, also while ledger time lags; reversing twice |
| An expired hold holds nothing, swept or not | The model: no refusal may rest on a hold that a look-up has shown as expired | Waiting for the sweep |
| No stop or wrong clock ends a hold early | The model, with day-long holds open through every fault; `HoldAgesTest`; `HoldTimingTest`; `clocks-ahead-at-restart` | Ageing holds by a jump; 0.3.0 after a restart |
| Ledger time never goes back, and ignores a brief jump | The model: times rise within a partition, and none is in the future | 0.3.0 following a jump of a year |
| A read reflects every write acknowledged before it | The model: a read equals one prefix of each shard's feed, within the times that clients saw | Reading without a quorum; joining a sweep that has begun |
| A snapshot holds the past, and reads the same for ever | The model compares snapshots and reads `as_of` with the final feed | A snapshot that is 50 ms old |
| Paging neither skips nor repeats | The model, as readers page through faults and across nodes, also a row or two at a time | A cursor that skips rows of the same time |
| Facts end the same in any order, and no look-up goes back | The model: each fact, in the ledger's format or Stripe's, posts what the model's formula gives | Letting the last fact win; not pairing a refund with its notice |
| A card's money is spent only once confirmed, and `up_to` takes all that is | The model; `PendingMoneyTest`, `UpToTest`; `MarketplaceTest`, a month through the TypeScript client while a node is killed | Rights for pending money; a payout that skips the gather; a bound that counts failed cards |
| A block stops every later debit | The model; `BlockingTest` | A debit away from the home that does not ask it, which only that test caught |
| A payment follows one charge, and what that captured and got back | The model, with charges that are slow, partial, doubled, failed or untrusted | Ignoring a partial capture, a reinstatement, a bounce or a currency; counting a second charge |
| Debt is repaid from later funds, unasked | The model: no debt is read beside funds that have been there for 8 s | A janitor that repays nothing |
| A fact is never refused for lack of funds, and an early one waits for its payment | The model, with facts for emptied accounts, and ahead of their payments | Dropping parked facts at the payment, or in a move of slots |
| A payment's exceptions follow from its facts, and each is listed once | The model works out each payment's exceptions, and reads the open and closed lists | Leaving out the excess; listing a matter on each shard that meets it |
| A closed exception keeps its first note, and hides no larger one | The model, as two operators close exceptions during the faults | The last note winning; a closed excess hiding the next |
| A silent payment is listed after a day, and a slow charge after 21 | The model, on bare shards with a short day | Listing none; listing a slow charge after a day |
| A fact with no payment becomes an exception after a day, and is then not applied | The model, on bare shards with a short day | Waiting for ever; giving up early; both owners keeping it after a move |
| A fact that may be for an earlier use of its key is an exception | The model; `ReusedKeysTest`, `StripeTest`, `HealerTest` | Applying it to the new payment |
| No request's work grows with history | [Bare shards](../docs/internals/simulation.md#bare-shards) weigh every entry; `NoticeWorkTest`, `SizesTest` | Reading all of a payment's refunds, or of a key's parked facts, for each new one |
| The audit, `verify` and `reconcile` name any damage, and nothing else | `DamageTest` and `ReconcileTest` damage each kind of row, file and settlement line in turn | Leaving a table out of the comparison |
| A dropped notification is healed | Chaos lists facts that it never pushes, among events that cannot be read | Reading only a window's first page |
| A token admits one node, and a stop that is called safe halts no shard | `JoiningTest`, `JoinTest`; `tools/drills/churn.sh` | Ignoring the attempt, the expiry or a forced quorum; counting every voter |
| A cluster is upgraded while it serves, and can go back until it is finalized | `RollingUpgradeTest` | Taking a new field before it is switched on, as a timeout |
| A revoked API key works on no node | The model, as bare shards and chaos revoke keys during partitions; `revoked-keys` | A lease that never ends; a quorum that ignores the ledger's growth |
| A restored backup ends with the same balances once callers resend | Both simulations; `restored-backup` | Refusing lost ids; 0.3.0 honouring revoked keys |
| Under partition or overload it delays or refuses as retryable | The model: any other answer must be right. Every unknown must settle once the faults stop. `AdmissionTest`; `chaos overload` | Discarding a log after an I/O error, which left a shard down |
| A request needs only the shards that the promises name | `NeededShardsTest` | Ignoring a key's tag |
| A request without a leader is given up, and one goes round a failed node | `RoutingTest` | Never giving up |
| Payments go on with one node dead, and beside greedy callers | Chaos: nine in ten are answered within 3 s, even if an earlier fault has left a backlog | 0.3.0 starving them |

These are not checked on real processes:

- The end of a key's retention, exceptions that take a day, and how soon debt is repaid. Bare shards cover them.
- Which shards each kind of request needs, and that a request waits at most three seconds.
- What a forced quorum mends when it does lose writes, and that it keeps what it overrules. The simulations cover both.
- Stripe's list of events and its look-ups. Tests in `server` cover them without faults of nodes.
- A missing sync of a directory. `power-loss` takes back unsynced writes, but keeps created and renamed names. The simulations drop them.
- Two faults at once, except as the scenarios combine them. The simulation overlaps them freely.
