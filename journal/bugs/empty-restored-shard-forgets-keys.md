# A shard that a restore wrote empty expired keys by the calendar

**Found by** the tester of the operator's tools, a model.

**How it showed.** A ledger with a day's retention was off for four days, and then grew. The new shard lost its nodes before it had slots, so the ledger was backed up and restored.
The growth went on, and 18 of 40 keys paid again. `verify` exited 0.

**Cause.** A restore takes each shard's clock to the backup's time. On a shard with no log entry, that noted no gap. A new shard learns how long the ledger was off by filling in its first gap
from an older shard, so this one took all of the past for time that had been seen.

**Fix.** Such a shard starts with all of the past as one gap, as any new shard does (`Ageing.startAt`). Only the restore changes, and no log entry is applied differently.

**Test.** `EmptyRestoredShardTest`.

**Cost.** None.
