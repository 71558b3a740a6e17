# A sound disk was called damaged

**Found by** an independent tester (a model), who saw the warning once under load and named the race.

**How it showed.** A node logged "The disk has damaged" for a file of a sound disk.

**Cause.** A check reads each block through a handle that it keeps, and again past the cache through a new one. Once a merge had deleted the file, the second read failed, and counted as a bad sector.

**Fix.** A file that cannot be opened is not compared.

**Test.** `DamageTest.aFileThatCannotBeOpenedAgainIsNotCalledDamaged`, in the store.
