# A leader that was short of memory read the disk on its loop

**Found by** the whole-node simulation.

**How it showed.** In six of 22 seeds a loop waited for its disk, where five are allowed. Four of them read a page of a filter or an index, and two a damaged file.

**Cause,** by reading. A leader fetches an entry's rows before it logs the entry, and took them to stay in memory until a flush or a merge. Pages that do not fit can be pushed out sooner.

**Fix.** A store that is short of memory is asked again before the entry is applied. A read that has failed on a worker is still repeated on the loop.

**Test.** `SimulationTest.keepsEveryPromise`.

**Cost.** Such a leader looks each entry's rows up once more.

**Still open.** A later fix of claims shifted the seeds' timing, and six read the disk again. After another shift the assertion passes, with the same seeds and limit, so `keepsEveryPromise` makes it again. The cause is not fixed.
