# One judge for every history

## Problem

Two programs judged the ledger. The fault test's model saw only what callers saw, and knew nothing that takes a day: no expiry of keys, no
fact that is given up, no overdue payment. It knew one charge for a payment and no closed exception. The ledger's own simulation had a second
copy of the rules, written in the product's types, and it alone repeated frames and expired keys. A new feature would have needed both, and a
promise could fall between them.

## Options

| Option | Why not |
|---|---|
| Keep both | Each rule is written three times, and neither judge covers a whole promise |
| Drop the ledger's simulation, and run only whole nodes | A seed takes about a second, which leaves no room for days or thousands of facts. Its network never repeats a frame |
| Move the model into `ledger`'s tests | It could then use the product's code by accident, and `chaos` ships it |
| A model that steps through one order of events | Callers cannot see that order. Searching for one is exponential, and the feed already gives each shard's |
| **Teach the model the rest, and put bare shards under it** | Chosen |

So the specification is a checker and not a second ledger that runs. It computes what each write must post, and bounds what each read may show.

A key's lives needed the most thought. The model splits a key's attempts at the first one that comes after the retention and does not repeat the
result. A fact that was both parked and listed is the one real doubt, since a copy of it may have reached the payment: that payment's exceptions
are then not compared. A payment with several charges is compared only at its end.

The work of an entry is bounded by what it changes for good. Rows that are made or deleted can each be paid for once, so a payment may take 20,000
parked facts in one step, while rereading them for each new one fails.

## What it found

| Wrong answer | Found by | Fix |
|---|---|---|
| A revoked API key was let in while nodes disagreed about the number of shards | The first 1,000 seeds with true partitions | [Two](revoking-api-keys.md), and each is needed: without one it takes 952 such seeds, and without the other 2,872 |
| A capture was dated 1.5 ms after its hold's expiry | One seed of whole nodes in 3,000 | [Skew is not the end of a jump](key-age.md) |
| A capture was accepted 23 ms late, as held-up answers set the median clock back | One in about 40,000 | [The round trip explains a late reading](key-age.md) |

The last run was of 68,000 seeds of bare shards. Two failed, and both were the test's own: a page of overdue payments was allowed a fixed weight, and not one for each payment.
That run came before the last small changes to the model, which ran for fewer seeds.

## With each known fault put back

Each fix of 0.3.0's faults below `server`, or in the client's retries, was removed alone. Where the old code no longer fits, we planted the
smallest change with the same effect. The figure is how many seeds of bare shards ran up to the first failure. A star means seeds of whole nodes
that include the relevant fault, which is one in 39. Those seeds pass without the bug.

| Fault | Seeds | Fault | Seeds |
|---|---|---|---|
| Any grant proves solvency | 194 | A second charge counts | 1 |
| The client says `Refused` after a 401 | 1 | An untrusted account is believed | 6 |
| After an unrecorded 400 | 1 | A slow debit is overdue after a day | 32 |
| After `idempotency_key_reused` | 10 | A lost id gets a recorded 404 | 5 |
| A caller's refund confirms its payment | 6 | A node that was away trusts its API keys | 102 |
| A notice and its request are not paired | 2 | A restart with clocks ahead ages holds | 43 |
| An expired hold holds until it is swept | 1 | A refund's work grows with those before it | 10 |
| Won and lost is no exception | 2 | So does a parked fact's | 10 |
| A closed excess hides a larger one | 1 | A jump of a year is followed | 1* |
| A matter is listed wherever it is met | 19 | An old witness is believed | 4* |
| Both owners keep a moved slot's facts | 66 | A stale order forces a quorum | 2* |
| A partial capture is ignored | 6 | Both survivors obey an order | 49* |
| A reinstated amount is ignored | 1 | A copy of a node is believed | 3* |
| A bounced debit stands | 5 | An I/O error counts as damage | 2* |
| Another currency confirms | 6 | | |

The stale order has two defences now, and both had to go. With only the first removed, 60 such seeds passed.

The seeds do not find these. Each has a test of its own.

| Fault | Why |
|---|---|
| Two checkpoints share a draft | It passed 100 such seeds. Work on a worker runs whole |
| An unknown command or query tag | Nothing forges a frame |
| A snapshot's total hides a raised balance | Nothing alters a stored row of bare shards |
| A page of balances has unbounded work | Only entries are weighed, and the ledgers are small |
| A closed exception reopens after a move | Not planted apart. It has the same cause and the same check as being listed twice |

Other planted bugs took these many seeds: half a key's life 2, twice its life 2, a jump that ages keys 3, no window 2, a fact that waits for ever
162, one that is given up early 10, no repayment 62, the last note winning 1, nothing overdue 1, an unbalanced payment 6, a late capture while time
lags 8, and a stale fact under a reused key 2.

## Bugs chosen without seeing the checks

A model that had written none of the code read only the product and its promises, and wrote ten bugs of one line each. Each was planted alone in 796b22c, whose
seeds 0 to 299 pass. The figure is how many seeds of whole nodes ran up to the first failure, out of 300. A star means only the seeds that include the relevant fault.

| Bug | First try | After the changes below | What failed |
|---|---|---|---|
| A multi-leg transaction can be reversed twice | 3 | | The model: it ended twice |
| A move counts the credit limit twice | 8 | | The shard's own invariant against overdrafts |
| A part retires with a hold open | **Missed**; 3 of bare shards | Still missed in 300; 13* | The model: a read of `available` |
| A statement skips rows of one time at the end of a page | 1 | | The model: lists |
| A payment with one refund forgets that it waits for a notice | 1 | | The model: an untrue refusal |
| A second leap of the clocks hides the first | 24 | | The model: a read of `available` |
| A restart loses the count of parked keys | 6 | | One state at one index |
| A log that is one write behind its witness counts as current | **Missed** | 24 | The model: an acknowledged account is gone |
| A checkpoint's rename is not synced | 3 | | A power loss damages nothing |
| A vote or a mark of damage is written only with a new term | 52 | 15 | Progress; afterwards, the check of what a power loss would leave |

**So whole nodes caught eight of the ten at the first try, and both simulations together nine.** Five of the ten turned out to be the same as bugs that were
[planted before](whole-node-simulation.md), or close to them: the first, second, fourth, seventh and ninth. Five more were therefore written, by then with the checks in sight.

| Bug | First try | After the changes below | What failed |
|---|---|---|---|
| A debtor leaves the janitor's list after a part payment | **Missed**, also by 300 of bare shards | 93 of bare shards | The model: debt lasts beside funds |
| A snapshot lacks an account that was opened at its very time | 290 of bare shards; whole nodes not run | 22 of bare shards | The model: balances sum to zero |
| A restart forgets the leaps of the clocks | 4 | | The model: a read of `available` |
| A replica takes another's welcome for its own | **Missed** | 54* | A replica counts only once it has what it forgot |
| A refund is accepted under an id that has already failed | Withdrawn | | Nothing had failed when we stopped its runs. No document promises that refusal |

Why they were missed, and what changed:

- **The retired part.** Only a move leaves a hold away from its account's home, and few seeds of whole nodes move slots. Long holds were always captured, which opens
  the part again. They are now more common, last longer, and are voided half of the time.
- **The witness.** An old disk was always many writes old. It now also goes back by one acknowledged write, just when its vote is needed.
- **The debtor.** Its story repaid everything at once. It now pays in instalments. Whole nodes seldom run long enough for the model to call a repayment late.
- **The snapshot.** Few followed a write at once, and now a story does that.
- **The welcome.** Catching up took milliseconds and nothing broke in on it. A node that has forgotten is now often cut off after its first entries, and no replica may
  count before it has again what it once held. That check alone missed the bug in 300 seeds.
- **The mark of damage** was caught only as a shard that never came back. A serving replica's disk is now checked for the mark. No check is known to see the lost vote alone.

Two first attempts were dropped. A story of accounts that are left alone could not work, since a hold is placed at its customer's home. Putting a disk back by "one or two
commits" caught nothing in three minutes of seeds, probably because the lost entry was seldom one that a caller knew of.

## Mutants

Bugs that we choose show only what we thought of. So a small program changed the compiled code of `shard` and `gateway` at one place each: it forced a
branch, dropped a call or a store, or swapped `min` and `max`. It left out the code for old formats, fetching ahead and most of mending.

Of 747 mutants drawn from 2,984, the first version of the bare seeds caught 413 within 600 seeds. Half of those took at most 2 seeds, and nine in ten at
most 14. We read the other 334. Most change only speed, a text, an old release's rules, a limit, or what follows a forced quorum. The rest showed real gaps:

- The simulations did not enter the gateway where the API does, so a retry never joined its first attempt.
- No debt was left for the janitor, since the last payouts repaid it.
- No charge was slow, labelled or untrusted, no dispute had times, no list had an end, and no feed was rewound.

We also gave the 334 to the old simulation before trusting its removal. In 3,000 seeds it caught 16, and timed out on 3 more. Most needed many debits and
reads on one nearly empty account, so the scramble was added. We planted eight of the 16 again, and seven are now caught, in 1 to 1,353 seeds. **The eighth, a
debit on a home whose slot is leaving, passed 3,000 seeds**, where the old simulation took 1,025. Nothing checks the order of a payment's refunds any
more, which no promise covers. We did not try the others again.

A fresh sample was then run against the improved seeds. They caught 116 of 204, half within 2 seeds and nine in ten within 32, and one more gave no verdict.
That is 57%, against 55% before, so the gaps that we closed were a small share. Besides the kinds above, the 87 that passed include the recount of a snapshot, the
chain of hashes, and the rule that doubts an old charge under a reused key. The model has no rule for those.

## Wrong guesses

- **That a payment's excess could be matched by its number.** The new excess was 1,001, and so was the old text's sum of refunds. A closed exception hid the
  next one for 638 seeds, until the match took the word before the number too.
- **That a replayed refusal shows a key to be remembered.** A key's second life can have the same refusal, byte for byte.
- **That random cuts would find the revoked key.** They passed 600 seeds. It took a true partition, with both sides cut off from each other's shards.
- **That a small ledger needs no age.** Facts under a reused key were first doubted by the payment's date alone, and a jump of a year made a new ledger look old.

## The suite's time

The whole suite took 13 min 51 s on a virtual machine of 2 cores, and 21 minutes of CPU. That machine has no browser or HAProxy, so their tests were skipped.

| Tried | Result |
|---|---|
| Building two modules at once | No gain |
| Compiling inside Maven's own JVM | 236 s of CPU for 319. Kept, and it applies when Maven runs on JDK 25 |
| Running the server's test classes at once | Kept |
| Starting test nodes from a class archive | 1.5 s of CPU for 2.1, or 1.25 with a cache of compiled code. Not adopted |
| Bare shards in place of the ledger's simulation | About 17 s for 45 |

**It does not yet pass in 10 minutes on 2 cores.** Afterwards it took 14 min 15 s and 22 minutes of CPU, since tests were added meanwhile. Two tests failed in that run and have
passed alone since, and one of them lost a minute in failing. `tools` takes 9 of the minutes, so its tests of real processes are where to look next.

## The model and the bare shards in 0.6.0

A payment with one charge is checked after every fact. One with several charges, or with equal refunds that have no id, is checked once
all its facts are in. A refund of either kind may be refused as too large only if it was at some instant, given any of the notices that were then on their way.
An exception is known by its kind, its subject, and the ids and sums in its text.

The model has no rule for a history that lost acknowledged writes, for the limits on one payment's refunds and charges, or for a charge that
is [much older than its key's only payment](../docs/using/notifications.md#expired-keys). Tests of `ledger` cover those.
Nor has it one for searches, the trial balance, internal accounts or notices that name a hold. Seeds from 1,000,000,000 add card payments, splits, payouts and blocks.
The simulations send charges straight to the ledger, so only the fault test judges Stripe's adapter, as with a refund that is labelled for another payment.
`StripeStoriesTest` checks the adapter's other rules with random stories.

Frames are lost, repeated, and delivered up to 4 s late. Gateways crash, leaders change, shards are cut off and slots move. Each seed
draws its sizes and settings, tells only some of the stories, and may favour one. It also has one theme:

| Theme | What it adds |
|---|---|
| Scramble | New merchants are paid, paid out, failed and read all at once, while their slots move |
| Keys expire | A window of about a second and a retention of 45 s. Keys come again around their end, payments come too late for their facts, and every second step is delivered again at the end |
| Dates jump | One shard's clocks or all go up to a year wrong, with or without a restart or an operator who believes them |
| Long stop | The ledger is off for eight days with holds open, and again while its time lags |
| Restore | Every shard goes back, and callers send everything again at once with the ids that they were given |
| API keys | Keys are revoked while nodes are paused, restarted or cut off from some shards, and the ledger grows |
| Hoard | One payment, key or account gets up to 2,400 facts, holds or payments |
| Crowd | Several times as many stories |

Besides the model's verdict, a seed must show these:

- **An entry's work does not grow with history.** It may read and write 1,500 bytes for each command, and 400 for each row or record that it
  makes or deletes. Only a page of a move, or of overdue payments, gets more.
- A follower that never restarts makes the same rows as the leaders did.
- Every request has a final answer within a minute of the last fault.

A thousand seeds must also reach each rare state that `Rare` lists, such as a loan during a debit, a fact parked during a move, or a
revocation during a partition.

### The Java client

In both simulations a shop pays its orders through the [Java client](../docs/using/clients.md), and follows the manual: the same key after `Unknown`,
and a new one after `Refused`. Its answers are lost, its API key is turned away for a while, and a proxy answers for the ledger. The model
checks that no order is paid twice. The client sends batches there, since its streams have sockets and threads of their own.
