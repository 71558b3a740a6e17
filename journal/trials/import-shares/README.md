# Giving each shard of an import only its share of a batch

`shares.patch` has the parser and the main thread sort a batch's records by shard, so that no shard goes through all of them.
The import's tests pass with it. It is not in the product, since [no gain has been shown](../../moving-in.md#where-the-time-goes).
To time it, apply it and run `SHARDS=20 ONLY_MEASURE=1 tools/drills/moving-in.sh DIRECTORY 6000000 10000000` on 32 quiet cores.
