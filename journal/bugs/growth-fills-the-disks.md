# Adding shards could fill the disks

**Found by** a model that ran ordinary events on disks that were two thirds full.

**How it showed.** Three nodes of 58 MB, which were 68% full, went from one shard to eight. All three disks filled when under a third of the slots had moved, and replicas halted. `checkpoint_log_mb` was 1, so the new logs were not the cause. Another run, from one shard to four, began at 45% and reached 80%.

**Cause.** A move writes a slot's keys and accounts to the new shard long before the old one frees their room. `cluster shards` checked only the heap.

**Fix.** While slots are due to one of its shards, a node measures its disk. It reports a problem if less is free than a quarter of its data plus two checkpoints' worth of log, and no move to its shards then begins. In the same script the disks stayed at 80% or less, `status` named the nodes, and the growth ended once the disks were enlarged. That run began at 76 to 80%, so few slots moved before the wait.

**Options.** A share of the whole disk would stop a small ledger on a large disk that other files fill. Refusing the command needs an estimate of what moves, and misses a disk that fills meanwhile.

**Test.** `FullDisksTest`.

**Cost.** A growth on full disks waits for an operator. A node that has not answered since shard 0's leader started counts as having room, and so does a node of 0.8.0.
