# Running on Kubernetes

## Problem

A trial of adopting the ledger found no image or chart. A review then listed the traps: `node.json` mixed identity, settings and secrets and was read once,
nothing listened until a node had caught up, and `peer_secret` named things that had to outlive it. [Clean stops](clean-stops.md) have an entry of their own.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Settings apart | `include` in `node.json`, so that every command which takes a node's directory works unchanged. A field may be given once | Options of `node`, which `force-quorum` and the others would need too. Layers that override, where an edited secret can silently lose |
| Noticing a change | Compare the files' contents each second | Watching for events, which misses the swap of a link above the file |
| Rotating the peer secret | Accept several and prove one. The handshake's bytes stay the same | Sending a proof for each secret saves a step, but needs a new handshake |
| Who founds | The records that `init` wrote travel in a Secret, and count for an hour. Restores and imports use the same path | Founding whenever a volume is empty begins a second ledger if all are lost. Helm's `IsInstall` is always true for tools that only render |
| An empty volume later | Joins under a new number, with a token that it makes itself | Keeping the number, since a pod on a machine that is cut off may still run as it. That is left to the operator, for when shard 0 needs it |
| Rolling | `OnDelete`, and a loop over the zones | `RollingUpdate` rolls all three StatefulSets at once and ignores the budget. The hook would order them, but it cannot refuse, so a bad image would reach every zone ten minutes later |
| Liveness | A port of its own, which asks each loop for a turn | Listening early on the clients' port. Clients rely on a refused connection to try another node |
| Traces | The node that took the request logs its steps | Trace ids in frames, which are logged and archived |

## What the review had missed

The register of spare admin keys was named by the peer secret too. After a rotation, a forced quorum of shard 0 would have found no spare key. The
cluster's id names it now, the old name is still read, and a node copies the keys over as soon as a rotation begins.

## Tried once by hand

A node ran from the image's files as user 7400, with those files, its settings and its secrets on read-only mounts. A node of 0.7.0 whose peers were dead was
stopped and started at once on this release, and came back sure. After a stop of 6 s, it came back unsure.

## What could not be tested

The cost to a payment was not benchmarked. It gains at most one reading of the clock, three fields and a few comparisons. The meters are read only for a scrape.

No container runtime or registry was available, so the base image has never been pulled. [The guide](../docs/operating/kubernetes.md#what-has-been-tested) has the whole list.
