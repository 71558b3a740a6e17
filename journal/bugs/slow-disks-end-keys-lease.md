# With holds open, slow disks made every request fail

**Found by** the tester of the core, a model, as a lead. The fixer of clocks, a model, showed it on real processes.

**How it showed.** Each sync took 2 s on all three nodes. With no hold open, nearly all reads were answered. With one open on each shard, every request got 503, "this node reaches too few shards to tell whether the key is revoked".

**Cause.** While holds are open, a read [waits for a log entry](expired-hold-read-open-after-election.md) if the last is over a second old. The lease of the API keys lasts two seconds from the start of a read, so it had ended before it was given.

**Fix.** A frame that asks only for registers and forced quorums does not wait, since time changes neither. The keys have a gateway of their own, so that their frames hold no other reads.

**Test.** `LedgerTimeTest.anOpenHoldMakesNoReadOfARegisterWaitForSlowDisks`, and `KeyLeaseTest` for the gateway.

**Cost.** None that was seen. Other reads of a shard with open holds still wait for its disks, as they must to show an expiry.
