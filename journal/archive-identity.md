# One identity for an archive

**The problem.** In 0.6.0 a node that found no origin wrote a new one, so that an emptied bucket would not be "stuck until an operator acts". A bare mount point looks the same. The node shipped to its own disk, showed no lag,
and told the replicas to drop that log.

**The rule.** The cluster map records the archive's identity. A node checks it before and after each upload, and anything else there is an outage, with its lag, its alert and its kept log.

| Option | Verdict |
|---|---|
| Compare the nodes' identities | It misses a mount that all nodes lose together |
| Each node remembers the identity | A new disk remembers nothing, and an emptied archive would need a step on every node |
| Derive it from the cluster's id | It cannot say whether an archive has been begun already |
| The map | Chosen. `cluster archive` writes it with the location. After `init`, `restore` or `finalize`, the one that most of shard 0's nodes see is written |

An origin that is lost alone must not stop the archive. Shard folders are no proof that the rest is there, since an upload that an unmount interrupts leaves one in the mount point. So the identity is also the name of a second object,
and either restores the other.

`cluster archive` may be sent again by a script, and may reach the one node without the mount. So that node asks the others what they see, and refuses if any sees something else.

**Cost.** One more GET for each chunk. An emptied archive waits for `cluster archive LOCATION`, under an alert. Until `finalize` the map has no identity, so a node of this release then begins no archive by itself, but accepts any that it finds.
