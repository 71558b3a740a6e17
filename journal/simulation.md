# Simulating the ledger

This simulation had a judge of its own, and has since given way to [bare shards under the one model](one-judge.md).

## Problem

The protocol's mistakes need two or three rare events in one order: a lost reply, a late duplicate, a slot that moves. A
real cluster meets few such orders in a minute, and cannot replay one.

## Options

| option | covers | why not |
|---|---|---|
| A model checker on a model of the protocol | Every order, within small bounds | It shaped the design, but it checks the model and not the code |
| The whole node in simulation | Everything | The consensus library has its own threads and clocks. [It came later](whole-node-simulation.md) |
| **Real shards and gateways over a modelled log, network and clock** | The ledger and all that crosses shards | Chosen. Consensus and storage have their own fault tests, and `payledger chaos` joins them |

The journals are the oracle: the simulation reads each commit as it happens, so it knows every account's true balance at
every instant, and can judge each read and refusal against that.

## What it found

Two bugs in its first 10,000 seeds: a gather that never ended ([sub-accounts](sub-accounts.md)) and slots that came back
too soon ([moving slots](moving-slots.md)). One failure was the test's own: its final payouts used fresh keys while clocks
differed by more than its shortened key window, so `idempotency_key_expired` was right. It now takes a snapshot first,
which joins the clocks, and demands the same results.

## Can it fail?

Seventeen rules were removed, one at a time, for 3,000 seeds each.

| rule removed | seeds that failed |
|---|---|
| Compare the fingerprint | 1,877 |
| Step 2 carries parked facts | 556 |
| Record refusals | 466 |
| Step 2 goes to the claimed shard | 274 |
| Frames carry the clock | 165 |
| A gather carries the home's counters | 97 |
| Pack the claims made during a move | 36 |
| First execution only within the window | 12 |
| A past read waits for the shard's clock | 8 |
| Freezing checks the epoch | 6 |
| Read again when the counters disagree | 2 |
| Refuse only on the second read's credits | 0 |
| Refuse only on the first read's debits | 0 |
| A step 2 older than its result answers "retry" | 0 |
| Ignore a stale opening | 0 |
| Ignore counters of another era | 0 |
| A part asks its home about debt | 0 |

## Wrong guesses

- **Thousands of seeds with heavy faults reach everything.** Six planted bugs survived, among them both halves of the rule
  that a refusal must be true. Each now has a scripted race in `RacesTest`, and each script was seen to fail with its bug
  planted.
- **Accounts can be made before the faults start.** 160,000 seeds passed while a creation that raced a slot move could
  lose entries of `funding:`. A [review](design-review.md) found it by reading.
