# The code behind the figures

Each link leads to a figure and its method. These are the commits that were measured.

| Figure | Commit |
|---|---|
| [One machine](figures-of-0.4.0.md#on-one-machine) | a208972 and 1236946 |
| [Against TigerBeetle](figures-of-0.4.0.md#against-tigerbeetle) | a7cf54a |
| [The mix on three small machines](figures-of-0.4.0.md#the-standard-mix) | 330293b |
| [The mix beside stalled callers](earlier-figures.md#behaviour-under-faults) | a5227aa |
| [The audit's cost](earlier-figures.md#the-audit) | d84a73b; the earlier `verify` 3a7d83d |
| [Growing from 3 to 12 nodes](earlier-figures.md#growing) | e09a8f1 to c33a8e6 |
| [An idle cluster of twelve](earlier-figures.md#idling-and-restarting) | c33a8e6 |
| [The simulated processor at 25,000 payments a second](earlier-figures.md#the-simulated-processor) | b67b5a1 |
| [A month of payments](storage-engine.md#a-month-of-payments) | loaded at fdb0ab9, measured at b8a9c7b |
| [The simulation's lines and its largest run](seeds-of-0.6.0.md#how-much-the-seeds-reach) | 3dca3c4, and 74840ed for the syncs |
| [Reconciling](earlier-figures.md#reconciling) | 4f975a8 |
| [The simulated processor's drills](earlier-figures.md#the-simulated-processor) | 64967df on three cores; 951f78b for the longest, and for the processor alone |
| [Restarts behind HAProxy](earlier-figures.md#idling-and-restarting), and [what each feature costs](earlier-figures.md#what-operating-it-costs) | 79ceb8e; the profile 31e294d |
| [Installing on separate machines](earlier-figures.md#installing-and-backing-up) | 6267a8d |
| [Large clusters of 0.4.0](large-clusters-of-0.4.0.md) and [the fault test on separate machines](earlier-figures.md#behaviour-under-faults) | 330293b before it was rebased; 60 million accounts at 5838bac, likewise |
