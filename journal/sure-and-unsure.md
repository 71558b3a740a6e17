# Sure and unsure replicas, and forced quorums

## Problem

[0.3.0](coming-back.md) trusted a witness for the whole of a boot. A virtual machine that is restored brings its witness back, so it voted, and 30 of 30
acknowledged payments were gone while `status` and `verify` were clean. An order to force a quorum was a file that waited for ever, and two survivors
could both obey one.

## Options

| option | why not |
|---|---|
| Keep the floor that peers report, and add an age to the witness | A partial set of answers was safe only after a timeout, which a frozen peer defeats |
| Always rejoin as a new member | A power loss never ends |
| **Mark every answer as sure, unsure or damaged, and count by the marks** | Chosen. It needs no timeout for safety, and no change of members to repair a disk |

[The manual](../docs/internals/replication.md#coming-back) has the rules. They were checked in an exhaustive model, at small bounds, before any Java was written. What
follows is what that model did not cover.

- **Five seconds** is the age at which a witness stops counting. It is measured at the start of the process, so a slow JVM does not use it up, and the
  service's restart delay is 2 s. The price is that a shard with one dead node now also waits if another is stopped for longer. It is larger with five
  replicas, where four rebooted machines used to go on without the fifth.
- **A damaged replica touches nothing until the others turn to it.** It answers pre-votes without any files. If every replica is damaged alike, an
  operator still has them.
- **A voter leaves by way of being a learner**, and an even group needs its learners for a quorum of all. Every change of members passes through an even group. The model checks learners in every group. Needing them only in even ones is our own argument, and has only
  been simulated.
- **A forced quorum begins a lineage**, which every message carries. The count used to hide in the term.
- **A new cluster still waits for all its founders.** Two directories that are copied again look exactly like two new ones, and we found nothing that
  tells them apart. [The earlier entry](coming-back.md#the-first-start) lists the attempts.

## Wrong guesses

- *An order that lapses after two minutes is safe.* We built that first. A drill gave the order on a stopped node, paid through the others, and restarted
  everything within 30 s. The 30 payments were set aside and not deleted, but they were gone from the ledger. A second drill restored a snapshot that held
  the order. No age is short enough, since a node that starts alone cannot know what the others did meanwhile. Now the command refuses a stopped node, and a
  restart or a pause voids the order.
- *Let the overruled replicas overrule in turn, if they committed after the order was given.* Not built. It rests on two machines' clocks, and one wrong clock
  would let a single returning replica void weeks of payments.
- *A voter can be dropped in one step.* That was in the first draft. The model's trace showed two voters, one with an old disk, overruling a commit of the
  three.
- *A replica that refuses to cut committed entries never loses them.* It still took a leader's checkpoint in their place. A manifest now lists where each of
  its latest 1,000 terms began, and the replica compares before it copies.

## Limits

A replica that was removed, deleted and invited again is an empty disk to any peer that still has the old members, so it counts as one of the minority
that may forget. A fork within one term that is hidden behind a checkpoint is not noticed.
