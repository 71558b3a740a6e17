# Hot accounts: sub-accounts and spending rights

## Problem

Every payment credits one fee account, and a flash sale sends 6,000 a second to one merchant. On PostgreSQL, one fee row
held the whole system to 641-691 payments/s, against 10,195-12,248 with the hot rows split
([existing-project](existing-project.md)). With shards it is worse, since the merchant and fee accounts would also live
on other machines than the payer.

## Options

| option | a payment | a read of a busy merchant | why not |
|---|---|---|---|
| Two-phase commit over three shards | 3 shards, 2 rounds each | 1 shard | The fee account's shard is in every payment |
| Debit now, credit later by message | 1 shard, then 2 more writes | 1 shard, but stale | Breaks "a read reflects every acknowledged payment", and snapshots need an in-transit account |
| Split only accounts above a threshold | either | either | Two posting paths, and a threshold that a flash sale crosses before anyone reacts |
| **A part on every shard that posts** | 1 shard | its span | Chosen |

The rejected options were ruled out by the promises or by the figures above, and were not built.

## Choice

Entries never cross a shard. Debits need spending rights, which do move. The price is paid by reads of widely split
accounts and by payouts, which are a tenth of the traffic or less. Retiring idle parts bounds it for quiet merchants.

Three things differ from the design that we started with:

- **Shards never call each other.** The gateway carries counters between them. A shard is then a pure function of its
  log, with no timers or outbox to replicate, and a coordinator's crash is just a lost message.
- **Built-in accounts join spans like any other.** They were to be "open on every shard". That needs an agreed list of
  shards, which growth makes wrong. Joining costs one round for each shard and currency, once.
- **The home does not queue an account's requests.** Racing debits share each gateway's gathers.

## Wrong guesses

- **An absolute target makes a gather idempotent, so it must be better.** Worked through before it was built: N racing
  payouts all compute the same target, so one wins each round. A gather now takes "up to this much more". Repeating it
  only moves extra rights home. 300 racing payouts of a merchant on four shards end with exactly the 100 that fit.
- **Collecting enough means that no second read is needed.** When a part asks its home for rights, the home's gather can
  take them from that very part, count them as enough, and give them back, for ever. The first simulation run failed 273
  of 2,000 seeds on this. Every gather after the first now does the double read.
- **An incoherent read can fall back to a read as of one instant.** The past holds balances, but not holds or debt, so
  `available` mixed two instants. The independent check found this by reading the code. The gateway now reads again, and
  in the end answers "retry".
- **A backlog of contended refunds needs a queue for each account.** One fault run on a starved machine ended with refunds
  unanswered ([independent check](independent-check.md)), and rival gathers taking each other's rights were the suspect.
  `ContentionTest` sends 1,500 refunds at one empty merchant on eight shards. It does not reproduce that: the backlog drained
  2.4-2.7 s of simulated time after the last arrival. With a queue in each gateway, about 950 were still waiting after 20 s,
  because debits no longer shared rounds. That version was never committed. The search did find that each borrowing and
  repayment between a gather's two reads loosened its bound. Leaving them out gave 1.5-2.1 s (e16adc3), passed 40,000 seeds and a
  fault run, and was wrong: if the home moves during a gather, the new home's repayment is in the debits while the old home's
  count of repayments is stale, so the bound is too low and a refusal false. A review showed that with a scripted race, and the
  change was reverted. The true causes, and a sound form of that bound, are in [backlog](backlog.md).

## Gathering while a shard is down

A gather failed if any part did, so with one shard of eight down, every payout beyond its home's own rights failed. Rights are counters,
so any subset of the yields is safe to bring home. Only a refusal needs every part.

Going on as soon as there is enough was the first idea. It would leave rights on their way from every later part in a healthy cluster, and
a payout that needs a slow shard would never wait for it. So a first gather waits 250 ms for all parts, and then goes on if it can fund
one of its debits. A second waits for each part to answer or fail, and fails if it funds none. It must fail rather than come back empty,
or a refund would count two futile gathers and borrow money that the account has.

## Gathers and turns in 0.6.0

A gateway runs one gather at a time for an account, shared by all the debits that wait. A gather leaves alone a grant that
is on its way, unless it already was a gather ago. While repeated gathers find that nothing has been spent, they rest for a
random time that doubles, up to 2 s. A request whose caller has gone stops when it needs a third fetch.
A gather that can fund a debit waits only 250 ms for a silent part, but nothing is refused without every part.

A transaction that debits several accounts needs all their rights on one shard at once. Once rivals have taken some from it, the oldest such
transaction has the **turn** on each shard that it fetches through, and those shards pass none of what it needs to a younger one. A turn lapses 3 s after
its holder's last try. Gathers do not rest while one with a turn waits. Requests with one debit, and refunds, ignore turns.
