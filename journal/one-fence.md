# One fence for a forced quorum and a takeover

**The problem.** `OrderClaim` and `TakeOver` each had their own code to watch, claim and withdraw under [the same rule](one-history.md). The two drifted apart. Only an order checked for a bare mount point, they told an upload in two ways,
and a takeover [mishandled an archive that failed](bugs/one-bad-archive-undoes-a-takeovers-fence.md).

**The choice.** `Fence`, in the `archive` module, has the three steps for one shard or for all the shards of several clusters. It decides what an upload is, which claims are rivals, and what the failure of one archive means.
The stored claims are unchanged. `OrderClaim` runs the steps off its loop and repeats a withdrawal until it succeeds. `TakeOver` finds the archives and says what its claim holds. Each of them waits on its own clock, and words its own refusals.

| Option | Why not. These were reasoned out, and not built |
|---|---|
| One blocking method with the waits inside | An order would hold an urgent worker for 5 s, and could not run in the simulation, whose workers take no time |
| One method that returns a future | The restore would need a loop, and an order with `--archive none` needs the single steps anyway, since it limits each to 2 s and skips the last watch |
| One stored form for both claims | Nodes of 0.7.0 must read the claims during an upgrade |

**What an upload is.** An order compared the sum of the stretches' last indexes, in which a stretch that is pruned or damaged can hide another's growth. A takeover compared the last chunks, and so took damage or a bare mount point for an upload.
Now an upload is any stretch whose last index has risen, for `Silence` too.

**What else changed.** A takeover that sees a rival before it has claimed is declined at once, and no longer claims first.

**Cost.** A takeover lists each archive once more in each step, and reads the claims in its first two watches too. The waits are as before.

A later change added [disputes](disputing-a-claim.md) as a fourth sign.
