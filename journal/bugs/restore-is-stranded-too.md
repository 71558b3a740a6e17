# The restore that `stranded_slots` asks for was stranded too

**Found by** seed 102001891, among the first that lose every machine amid forced quorums.

**How it showed.** Orders had [parted](../checking-an-order.md#copies-that-are-parted), and the archive went on taking every shard's log. A restore of its latest time then answered 503, like the cluster that it replaced. Nothing was answered wrongly.

**Cause.** The exception said to restore, and not to what time.

**Fix.** It names the time just before the survivor's last entry, and the restored cluster lists the same exception. The simulated operator restores again as that says.

**Not chosen.** `restore` could pass over such times by itself, if each chunk's head said whether its shard was stranded. That changes the archive's format, and would drop the other shards' later payments unasked.

**Test.** `PartedOrdersTest` demands the time, and that seed restores it. Seed 103200143 showed that the entry's own time is too late by a microsecond if the copy came from the archive.
