# A shard's first posting to a built-in account needs that account's home

**Open.** Found by the tester of the core, a model.

**How it shows.** One shard is down, and is the home of `fees:EUR` or `disputes:USD`. A healthy shard's first payment or dispute in that currency gets 503 until it is back, though the
request otherwise needs only that healthy shard. Every added shard starts in this state. Nothing is lost or wrong, and the table of availability had not said so.

**Cause.** A shard posts to an account only after it has joined the account's span at its home, so that a read of the balance knows whom to ask.

**Not fixed, since two promises exclude each other.** The other is that a balance needs only the home and the shards that have posted. Suppose that a shard could post while it cannot reach the home, and
then fails. The home sees just what it would see if that shard had failed without posting. In the second case a read of the balance must be answered, and in the first that answer would lack an acknowledged payment.
So either the first posting or every read must wait for a shard that it would not otherwise need.

The fixer of hangs, a model, built the other side of that choice in two steps.

| Built | Result |
|---|---|
| From version 5, a shard opens its part of a built-in account by itself | The payment was answered. But the balance of `fees:USD` was then 0, where 10 had been acknowledged |
| A read of such a balance also asks every shard first, and has the home add any part that it did not know | The balance was right while all shards ran, and got 503 while a shard that had never posted was down. Six more of the ledger's tests failed, among them those of snapshots, forced quorums and opening balances. Listings, statements, gathers and mending all start from the home's list of parts too, and had not been changed |

That trades one wait for each shard and currency for a wait on every read during any outage, so it was dropped. Having a janitor join the accounts ahead of need was not built: it costs readers the same, lists
unused accounts, and a currency's first payment could still come before it.

**Tests.** `NeededShardsTest.aFirstPaymentNeedsNoHomeOfTheFeeAccount` is expected to fail. `theFeeAccountNeedsNoShardThatNeverPostedToIt` holds the other promise, and failed under both attempts.
