# The code behind the figures

The manual gives each figure with its method. These are the commits that were measured.

| Figure | Commit |
|---|---|
| [One machine](../docs/operating/performance.md#on-one-machine) | a208972 and 1236946 |
| [Against TigerBeetle](../docs/operating/performance.md#against-tigerbeetle) | a7cf54a |
| [The mix on three small machines](../docs/operating/performance.md#the-standard-mix) | 330293b |
| [The mix beside stalled callers](../docs/internals/testing.md#behaviour-under-faults) | a5227aa |
| [The audit's cost](../docs/operating/audit.md#measured) | d84a73b; the earlier `verify` 3a7d83d |
| [Growing from 3 to 12 nodes](../docs/operating/configuration.md) | e09a8f1 to c33a8e6 |
| [An idle cluster of twelve](../docs/operating/configuration.md) | c33a8e6 |
| [The simulated processor at 25,000 payments a second](../docs/using/processor.md) | b67b5a1 |
| [A month of payments](storage-engine.md#a-month-of-payments) | loaded at fdb0ab9, measured at b8a9c7b |
| [The simulation's lines and its largest run](../docs/internals/simulation.md#how-much-it-reaches) | 3dca3c4, and 74840ed for the syncs |
| [Reconciling](../docs/using/reconciliation.md) | 4f975a8 |
| [The simulated processor's drills](../docs/using/processor.md) | 64967df on three cores; 951f78b for the longest, and for the processor alone |
| [Restarts behind HAProxy](../docs/operating/growing.md#measured), and [what each feature costs](../docs/operating/install.md) | 79ceb8e; the profile 31e294d |
| [Installing on separate machines](../docs/operating/install.md) | 6267a8d |
| [Large clusters of 0.4.0](large-clusters-of-0.4.0.md) and [the fault test on separate machines](../docs/internals/testing.md#behaviour-under-faults) | 330293b before it was rebased; 60 million accounts at 5838bac, likewise |
