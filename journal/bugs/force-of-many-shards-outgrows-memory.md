# A survivor rebuilt all its shards at once, and outgrew its memory

**Found by** an independent tester (a model), on real processes.

**How it showed.** A node that served 24 shards in 620 MB grew to 1,206 MB while it was forced for all of them. It was sized for a machine of 1 GiB.

**Cause.** Every request for the archive's copy was served at once, and each rebuild has a store of its own, outside the node's budget. Each also compared only its own checkpoint with the free disk, so checkpoints that fitted one by one could fill it together.

**Fix.** Forced quorums and repairs share one `ReplayBudget`. It allows as many rebuilds at once as a restore does, and sets room aside for each checkpoint. A rebuild that does not fit beside the others waits for them, and is refused only if it does not fit alone. The node answers that it is fetching before it waits, so the command stays patient.

**Options.** One rebuild at a time would need no accounts of room, but a large node would then fetch its shards on one connection and replay them on one core. The wait is on a worker and not on the loop, so the simulation, whose workers never overlap, does not depend on the machine's cores.

**Test.** `ReplayBudgetTest`. The simulation cannot show the overlap, so only the tester's script checks that a real node uses the budget.

**Cost.** A small node fetches its shards one after another. Copies from peers keep separate accounts of room, so one of each kind can still count on the same free bytes.
