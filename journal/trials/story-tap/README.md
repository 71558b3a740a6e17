# The tap that records a release's stories

It made `0.5.0.gz`, `0.6.0.gz`, `0.7.0.gz` and `0.8.0.gz` in `ledger/src/test/stories`, and now fits 0.8.0. [The journal entry](../../ending-version-4.md#holding-version-5-still) says why. To record another release:

1. In a copy of the release, put `Tap.java` beside `Shard.java`, and apply `shard.patch`.
2. With `STORIES` naming an empty directory, run the tests of `ledger` and of `server.stripe`, and `BareShardsTest`, `DeposedLeaderTest`,
   `ForcedGrowthTest`, `LedgerTimeTest` and `LongJumpTest`. `ArchitectureTest` fails beside the tap.
3. Compile `Pick.java`, `ShardStory` and `ReplayTest` against the release's own, unpatched jar, and run `Pick "$STORIES" FILE 3000`.

The tap supplies only the logs. All expected hashes come from step 3.
`0.5.0-rare.gz` adds nine stories that this sample had left out, each of which shows a rule that no other does.
