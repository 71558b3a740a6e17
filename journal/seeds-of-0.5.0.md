# Seeds on the way to 0.5.0

[The manual](../docs/internals/simulation.md) has the runs on the release itself.

The first large runs are spread over the commits from 4e86b4f1 to f144130e, and the last column counts those on f144130e itself.

| Kind | Run | Failed | On f144130e |
|---|---|---|---|
| Whole nodes | 15,300 | 1 | 600 |
| Whole nodes that force a quorum with loss | 900 | 0 | 150 |
| Whole nodes that add shards | 350 | 0 | 0 |
| Bare shards | 50,000 | 0 | 0 |
| Stories of the mending, nine to a seed | 252,000 | 5 | 27,000 |
| Replicas, in three sizes each | 28,000 | 0 | 0 |
| Bare cores, in two sizes each | 730,000 | 0 | 0 |

The mending's five failures are fixed, and the other is open. A seed plays differently once the code changes.

| Seed | What happens |
|---|---|
| Whole nodes, 8010629 | Three readers of a statement, at one row to a page, have not finished after two minutes. Each page is answered, in 300 ms, on machines whose loops stumble. `SlowMachineTest` has a test of that, which is expected to fail |

Later commits had these runs of whole nodes. All three failures were late captures, after clocks [were behind](bugs/clocks-behind-hide-a-shards-stop.md) or [were put right during a stop](bugs/stop-taken-for-catching-up.md). Both causes are fixed.

| Commit | Seeds | Run | Failed |
|---|---|---|---|
| d7ac379e | Any | 8,400 | 0 |
| 985bd03d | Any | 5,400 | 1 |
| 207756b6 | Those in which all clocks jump | 2,000 | 2 |

After those fixes, 11,250 seeds ran on 3e70a7e2. One failed: 11206975 waited too long for an answer, [since clocks that had been behind were put right](bugs/return-of-clocks-taken-for-a-stop.md).

The last runs before the release were these.

| Commit | Kind | Run | Failed |
|---|---|---|---|
| 1c187ca7 | Whole nodes | 9,600 | 0 |
| 92543bb3 | Whole nodes | 4,600 | 1, [fixed](bugs/return-of-clocks-taken-for-a-stop.md) |
| 92543bb3 | Bare shards | 40,000 | 1, [fixed](bugs/downtime-delays-guard-of-reused-keys.md) |
| 8eee8546 | Whole nodes | 11,200 | 0 |
| 8eee8546 | Bare shards | about 9,000 | 13, from that fix, and fixed |
| 3896fecd | Bare shards | 100,000 | 2, [open](bugs/new-shard-never-saw-right-time.md) |
| dae2c835 | Whole nodes | 10,800 | 1, the same |
| dae2c835 | Bare shards | 100,000 | 1, [fixed](bugs/moved-keys-lose-downtime.md) |
