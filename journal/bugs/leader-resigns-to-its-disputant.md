# A leader resigned to the follower that contradicted it

**What happened.** A leader gave up the lead as soon as any replica's digest differed from its own. In the moment before a majority had spoken, the faulty follower still looked fit, and was handed the lead.
No answer was wrong, but the shard had to elect again.

**How it showed.** `DivergenceTest.aFollowerThatDiffersIsRebuiltAndTheLeaderGoesOn` failed when other changes shifted its timing.

**Fix.** A leader resigns once it is outvoted or at fault, and not for an open dispute.
