# Can a clean stop count as a restart?

## Problem

A replica is [sure](sure-and-unsure.md) after a restart only if a witness in `/dev/shm`, under 5 s old, matches its log. A new pod has an empty
`/dev/shm`, so each counted as a reboot, and a reboot beside a node that has just died [stops a shard](bugs/reboot-beside-dead-node-waits.md). We wanted
a pod that stopped cleanly to come back sure, with no old disk ever counting.

## Options

[A model](trials/clean-stops/model.py) searches every history with two entries, in which one replica's disk, or its whole machine, is put back once. A second
search has a forced quorum instead. It leaves out elections and benching, so its "safe" is weaker than its "unsafe". [Its output](trials/clean-stops/results.txt) has each trace.

| Where the proof of the stop is kept | Three replicas | Five | Forced quorum | Why it fails |
|---|---|---|---|---|
| **On the host, for 5 s**, as before | Safe | Safe | Safe | Chosen |
| On the volume | Loses a payment | Loses | Two sides serve | A snapshot of the stopped volume has the mark |
| The same, for a minute | Loses | Loses | Two sides serve | The replica can run, acknowledge and be put back within the minute |
| On the host, at any age | Loses | Loses | Two sides serve | A snapshot of the machine has it, and only its age gave that away |
| With every peer | Loses | Loses | Safe | The replica returns on one peer's word, and after a restore on the other's, who was cut off |
| With one peer, beside the witness | Loses | Loses | Safe | The replica returns by its witness, so the peer never hears that the proof is spent |
| With one peer, in place of the witness | Safe | Loses | Safe | With five, the others can take the replica back without that peer |

## Decision

The rule stays, and the chart mounts the host's `/dev/shm`. [The guide](../docs/operating/kubernetes.md#a-new-pod-and-a-reboot) says that only a pod which is
back on its machine within 5 s counts as a restart. The chart has no init container, since that would use up some of those seconds.

The last row is the only other that survives at all, and it is a poor trade. It is wrong for five replicas, and so for three while one is being moved. It gives up the witness, so a quick
restart would now wait if that one peer died. And it gains little: a pod that is away for 10 s is benched, after which its shard waits for a second death
whether or not the pod is sure.

## Wrong guesses

- *A keeper on each host could go on refreshing the witness, and would be as safe as a replica that is cut off.* Against restores it would. But the 5 s also carry the forced quorum: its order waits
  that long so that nodes which it took for gone come back unsure, and ask around before they elect. Any proof that lasts longer lets two stopped pods serve beside the survivor.
- The model's first version let every stop use the same token, and so condemned the last row for the wrong reason.
