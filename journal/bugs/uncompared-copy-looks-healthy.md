# An uncompared copy looks healthy

Since a copy confirms nothing until it has been compared, its shard needs the third replica until then. But `status` listed the copy as caught up, with no problem, so an operator who followed
the runbook could stop the third and with it the shard. The sentence for it had been written, and was neither put in the node's report nor tested.

Such a follower is now reported as catching up, and `cluster wait` waits for it. `NewDiskTest` follows the runbook on real processes.
