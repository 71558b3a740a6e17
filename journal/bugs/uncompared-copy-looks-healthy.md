# An uncompared copy looks healthy

Since a copy confirms nothing until it has been compared, its shard needs the third replica until then. But `status` listed the copy as caught up, with no problem, so an operator who followed
the runbook could stop the third and with it the shard. The sentence for it had been written, and was neither put in the node's report nor tested.

Such a follower is now reported as catching up, and `cluster wait` waits for it. `NewDiskTest` follows the runbook on real processes.

`/health` had the same fault. `payledger chaos --seed 1949628720 --faults empty-disk,long-pause,long-outage` goes by it, and began its next fault before the first comparison, which came 5 s after the start. Payments then waited
for 45 s beside one dead node, against 2.5 s on 0.5.0. A copy is now compared within a second of catching up, and a starting node waits for that before it listens, for its usual 20 s at most.
