# Moving slots between shards

## Problem

A new shard must take over claims and account homes under load, with no wait over a second and a crash at any step. At 65
billion keys, one of the 16,384 slots holds 4 million claims; at 60 million accounts, it holds 3,700 homes.

## Options

| option | pause | why not |
|---|---|---|
| Stop serving, then copy everything | As long as 4 million claims take, for each slot | Too long |
| Copy nothing, and ask the old owner about unknown keys until they expire | None | Every new key is unknown, so each pays a third round for 32 days, or for ever |
| **Copy claims first, then stop for the late claims and the homes** | As long as the homes take | Chosen |

The first two were rejected on this arithmetic and not built. Claims never change, which makes copying them early safe.

## Choice

Entries stay where they are. The old home becomes a part of the account, hands over its rights and is frozen at once, so
a moved customer is read and debited on one shard, as before. Every step can be repeated by anyone, so the source's
janitor simply starts an abandoned move again.

## What failed

- **Slots that came back.** A moved slots to B, and B moved them back before A had ended its move. A repeated step of the
  first move then gave them away again, and left rows that were no longer homes. The simulation hit a broken invariant in
  1 of 10,000 seeds and made no progress in 14. A shard now refuses slots while its own move of them is unfinished.
- **Counters from an earlier life.** A part can become the home, and later a part again. A late message from its first
  life would then create rights. Counters carry an era. No random seed found this; a scripted race does.
- **An old map hid a shard from snapshots.** A gateway that had not heard of a new shard would take its time from too few
  clocks. Shards now report how many shards they know of, and a snapshot follows that.
