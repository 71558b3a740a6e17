# A shard that 0.8.0 had half restored could need its source a second time

**Found by** a tester (a model), by reading. It was then shown on a simulated disk.

**How it showed.** A store opened at a checkpoint with stubs, and fetched their runs. It merged some of them away, and deleted them as it wrote its next checkpoint. The process was killed before the replica had committed that. With the
source gone, it could not start.

**Cause.** Only the store's own directory had the fetched runs. The checkpoint keeps its stubs until the next one, which may be ten minutes later.

**Fix.** Each fetched run is also linked into that checkpoint, and goes with it. The checkpoint's manifest still lists the stub, so a replica that is copied in those minutes
fetches the run from the source too. Keep the source until they have passed.

**Test.** `StubTest.norOnceItHasMergedTheRunsAway`. The class also has a damaged stub, a rotted file and a loss of power at each step, which had been lost with the tests of serving during a restore.

**Cost.** Two syncs for each run.
