# How a node knows whose it is

## Problem

Testers lost acknowledged payments in four ways that had one cause. Only the peer secret told two clusters apart, only a date told a first start from a lost
disk, and any later map with the cluster's id was believed.

## The rule

A node takes part only where something that it cannot have copied says so.

| Where two things meet | What is compared |
|---|---|
| A volume and its included files | The cluster's id in their two `map.json`, at each reading |
| Two nodes | The cluster's id, within the handshake's proof |
| A new node and the nodes at its map's addresses | Shard 0's register must list it. So it must for a node that has lost one of its `peer_overrides` |
| A founder and its peers | A leader that was elected without its vote shows that it lost a disk |
| A replica and the map | A map that lacks most of its voters shows that the shard has gone on |
| The first pods and their Secret | They serve only once the records that founded them are gone |

## Options

**Founding once.** With no archive, a first start and a second one on empty volumes have the same inputs, byte for byte. So no rule in the pod can tell them
apart, and something outside the volumes must be used up.

| Option | Why not |
|---|---|
| A shorter hour | It only narrows the gap |
| A step in the guide that deletes the Secret | Whoever skips it is not told |
| The pods delete the Secret | They would need a token for the API server, and applying the folder again brings the Secret back |
| A Helm hook | A second install runs it again, and tools that only render run it at other times |
| A mark in the machine's memory | New volumes usually come with new machines |
| **The pods wait until the Secret is gone, and the Secret carries its own hour** | Chosen. It costs one step, and up to a minute while the kubelets notice |

The chart turns the wait on, by naming the Secret in its ConfigMap. The chart of 0.8.0 does not, so a new image under it founds as before.

**A copy's map.** The first plan was for the original to refuse a stranger's map unless its own shard 0 had written it. But a node that was away while all its
peers were replaced can learn only from strangers, and just when it cannot reach shard 0. A copy retries twice a second, so it would get in at the first outage.
A hash of the predecessor in each map does not help either, since the copy's first change follows the very map that the original has. So the new node asks
instead. It holds nothing, and loses nothing by waiting.

This does not stop a copy's node that has served among the copies, if the network itself then takes it to the original, or if the original lists its number and is as late. The first looks like a cluster's own node
after an outage, and the second is one directory that runs twice.

**A former group.** Asking every node for its voters before an election would need a new message, and would not stop a group that was elected while it was cut off.
The map already says where a shard is, and reaches removed nodes within a second.

## Cost

Nothing is added to a payment. A node that has just been added listens only once it has read shard 0. Two nodes bind the cluster's id only if both run this release.
