# Freeing a copy

## The problem

A copy of a checkpoint [confirms nothing](replica-digests.md) until it has been compared, so its shard stops if the third replica goes down meanwhile. In a run of `payledger chaos`, a shard of a few megabytes was
still uncompared 10 s after the copy, and then answered nothing for 8 s. We found four causes by reading.

- A comparison that had begun before the copy, such as the one that each node makes at its start, went on at 2% of a core. It could free nothing, and the copy's own had to wait for it.
- Every replica read all its rows at low priority, so the leader, whose core is fullest, set the pace.
- The copy hashed a range, and only then did the others.
- It rested for a second after each step of two.

## Options

| Option | Outcome |
|---|---|
| Let a copy and its source serve alone | Not built. A wrong row of the source would reach callers, which the rule exists to prevent |
| Let them serve once the source has [checked its rows against its journal](a-sole-source.md) | Not built. That check misses a lost key, so a wait would become a chance of paying twice |
| Compare at the loops' priority | Not built. It would take half of a one-core node from payments, just after the shard has lost a node |
| Keep a running hash of all live rows, so that a copy can check itself | Not built. Each write would have to read the row that it replaces, and replicas drop expired rows at different times |
| Take an absent replica for a copy if it is the origin that the others name | Not built. It may since have been rebuilt from another origin |
| **Compare the copy with one replica of another origin** | Chosen, with a fix for each of the other three causes |

A copy that matches an independent replica has none of its source's faults, whatever the source holds now. If the two differ, nobody is blamed, and all replicas are compared as before. So they are when all have one origin, as after a forced quorum.

## In the simulation

The audit's comparison needs threads, so a simulated copy used to stay uncompared for good. Seed 9100068 of an earlier commit stalled on that, and was not replayed. `SimulatedComparison` now follows the same rule with the audit's own hashes,
every 0.25 to 32 s as the seed has it. Over half of the seeds of losses free a copy.
