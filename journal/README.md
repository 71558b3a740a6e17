# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what we got wrong. The
[docs](../README.md#documentation) describe the product as it is; only these pages have its history.

| Decision | Outcome |
|---|---|
| [The existing project](existing-project.md) | Its limit is a hot row's lock, held through the commit |
| [Key placement](key-placement.md) | A claim on the key's shard, then one commit on the payer's |
| [A key's age](key-age.md) | Only time that a leader's monotonic clock saw pass counts |
| [Sub-accounts](sub-accounts.md) | Entries never cross shards; spending rights do |
| [First payments](first-payments.md) | Invite the payee's part during the claim, until its home shows that to be needless |
| [Wide reads](wide-reads.md) | Shared sweeps, with one query for each shard |
| [A keyed refund and its notice](refund-notices.md) | Keep both, and pair them by amount when counting |
| [Moving slots](moving-slots.md) | Copy claims first, and pause only for account homes |
| [Consensus library](consensus-library.md) | SOFAJRaft, with our own log and transport |
| [A log for each shard](log-per-shard.md) | Kept; one fsync for each node cost more CPU |
| [Fewer packets](fewer-packets.md) | Heartbeats ride on entries, and a small leader sends at once only to a majority |
| [Coming back](coming-back.md) | A disk that has forgotten rejoins as a new member; a new shard starts on all its nodes |
| [Mending after a forced quorum](mending.md) | Parts and homes tell each other what they remember |
| [Restarting a node](restarting.md) | Clients once it has caught up, and leadership once its code is compiled and it keeps pace |
| [Finding leaders](finding-leaders.md) | Ask the holders, and resend only to a new leader |
| [Placement](placement.md) | Small fixed cells across zones |
| [Storage engine](storage-engine.md) | Purpose-built, in place of RocksDB |
| [Commands or outcomes](replicating-outcomes.md) | Commands; outcomes would save a seventh of the CPU at most |
| [A payment's cost](payment-cost.md) | Many small cuts, and no second path for payments |
| [The baseline](baseline.md) | The first version's figures, which later ones are measured against |
| [Batching](batching.md) | Busy loops poll at intervals that follow the machine's load, and a busy log rests between entries |
| [Garbage collector and compiler](collector.md) | G1, or on one core Serial with a small young generation; less inlining, unless `up` has eight cores for each node |
| [HTTP](http.md) | Netty and streaming JSON |
| [Overload](overload.md) | Admit half a second of work, or 50 ms while the event loop lags |
| [Backlog](backlog.md) | Contended debits share gathers and stop when abandoned; forced ones borrow without proof |
| [Large clusters](large-clusters.md) | Relays that lead nothing, and held packets |
| [Healing](healing.md) | Overlapping windows of the processor's event list |
| [Settlement](settlement.md) | Matching reports in bounded memory |
| [Audit](audit.md) | Checking at the cost of new entries |
| [Backups](backup.md) | Every shard cut at one ledger time |
| [Java client](client.md) | Batching and retries; a second copy when a node is silent for 250 ms |
| [Simulation](simulation.md) | Real ledger code over a modelled world, and what it missed |
| [Independent check](independent-check.md) | The promises, checked from outside under faults |
| [Design review](design-review.md) | What a reader found that the tests had not |
