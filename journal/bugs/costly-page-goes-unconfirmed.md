# No follower confirmed a page that was costly to read

**Found by** the developers, who had listed it as a limit. A model first showed it, in the simulation.

**How it showed.** A leader that lacked an account's row left that account out of a list of past balances, though both followers had it. It took 400 accounts whose transfers had 10 KB of metadata.
Pages of archived history with over 1 MiB of records were exempt in the same way, and so was any frame of small reads that took 64 MiB in all.

**Cause.** A page ends once it has gone through 64 MiB of the journal. That count depends on which pages a replica has in memory, so a follower would end elsewhere, and the leader answered without asking.

**Fix.** The shard now says whether it cut anything short, and after how many steps. Replies that were not cut are compared, whatever they cost. Others are dropped, and the leader and a follower both answer a frame that names those steps.
Two other ways were weighed and not built: a count that is the same everywhere needs the size of pages that are never loaded, and halving a guess of the steps costs 64 MiB for each try.

**Test.** `DivergenceTest.aLeaderListsNoWrongBalanceOnAPageThatIsCostlyToRead`.

**Cost.** A page that is cut short is read twice, and gets 503 if no follower answers it in time. It was not timed.

**What is left.** A move's page of claims that meets 50,000 expired rows is still not confirmed, since each store drops those in its own time. Nor are the queries of background work, some of which use what only a leader remembers, or a backup's files.
Neither was attempted. They act wrongly only on a row that is wrong on that one replica, and that neither the scrub nor a comparison has found yet.
[Release 0.9.0 confirms them](background-work-reads-one-replica.md).
