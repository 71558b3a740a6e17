# A leader read rows from disk on its loop

**Found by** the fixer of hangs, a model, in the simulation with `-Dsimulation.noColdReads=true`, while checking an admitted stall.

**How it showed.** A loop waited for its disk in 20 of 37 seeds. An hour's changes earlier it had in none of them. On a slow disk such a read stops every shard of that loop, consensus included.

**Cause.** A leader had begun to [read an entry's rows before logging it](entry-that-no-replica-can-apply.md), in place of before applying it. A flush or merge that ended between the two took those rows out of memory.

**Fix.** The leader fetches again before applying if the store's layers have changed meanwhile. Then none of 60 seeds read on a loop. The first try counted the changes that workers had made, and
cured little: what matters is the layers that the shard's reader has taken up, which it does only between entries.

**Test.** `SimulationTest.keepsEveryPromise` now fails if over a quarter of its seeds read on a loop. Nothing had watched that share.

**Cost.** The few entries that are in flight at a flush name their rows twice.

**A second cause.** By 0.7.0 the share had crept up to 41 of 160 seeds, so that any change of timing could fail the test. The
first guess was a merge that ends during a follower's fetch. Fetching again after one cured none of six seeds. Most were nodes
whose filters only just fit: a filter was in memory when the entry's rows were named, and another run pushed it out before
the entry was applied. That now counts as a change of the layers, and a fetch is repeated up to three times after any such change
(`LastFetch`, `SealTest.aStoreTellsThatItsFiltersHaveBeenPushedOutOfMemory`). Then 8 of 80 seeds read on a loop. Two of those
read a damaged block again, and the other six a page of a filter or an index, for a reason that was not found.

**What stays.** A row that cannot be foreseen is still read on the loop, which costs one read of the disk. None of 40 further seeds did that, just before 0.5.0. A node with one core also stops for each [full collection](../collector.md#choice): for 0.2 to 0.9 s, about
every 10 s, under [full load beside greedy callers](../memory-bounds.md) on a busy machine. Both end by themselves, and cost at most an election.
