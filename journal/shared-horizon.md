# One horizon for all shards' keys

**Problem.** Each shard forgot keys by [its own gaps](key-age.md). A shard that had been down kept a key that another had already passed, and a horizon cannot go back, since rows have left the store.
So a key that moved between two such shards [was lost inside its retention](bugs/moved-keys-lose-downtime.md): its retry got 503, and a look-up said that it had never been used.

| Option | Why not |
|---|---|
| The target takes the source's gaps, and refuses the keys that it has passed | That was 0.5.0. It pays nothing twice, but cannot replay |
| The move waits until such keys have expired | It can hold up a growth, and every mending, for a retention |
| The target keeps them in rows that do not expire | Every reader of claims would look in two places |
| Expire keys by ledger time alone | A jump of the clocks would expire them, and a retry would pay again |
| Every shard tells every other its horizon | A million messages a round at 1,000 shards |
| **Shard 0's janitor collects the least horizon, and logs it on every shard** | Chosen |

**Choice.** From cluster version 6 a shard still counts its gaps, but forgets only on `ForgetKeys`. Its answer to a round says that every claim which it made before some time has really had its life. That stays true
whatever happens next, so a round needs no state, lock or order. It may be late, repeated, cut short, or run by a deposed leader.

| Event | What happens |
|---|---|
| A growth | The round asks every shard that any answer names, so an old map hides none. A shard that has never had a slot has made no claim, and holds nothing back |
| A move during a round | The target may answer before it has the slots, and the source after. So a shard counts even when it has given all its slots away |
| A forced quorum, also of shard 0 | The copy's horizon fits its own rows. The time that it missed is a gap, which holds all shards back |
| A restore | The horizon is in each shard's header. The time since the backup is a gap |
| The upgrade | Each shard's horizon stops where it is, and the shared one catches up. Until then a target may still have passed a key, so `PassedClaims` stays. A look-up of such a key now gets 503 too |
| A round that is cut short | An expired key may get 503 until the next one |

**Wrong guesses.**

- That only shards which own slots need to count. The race with a move, above, shows otherwise.
- That a mending needed no change. A test of a very old copy found [an older bug](bugs/old-copy-gets-a-keys-first-use.md).

**What it cost.**

- No key expires while any shard is out of reach. Afterwards all keys last longer by the most that one shard was down, and different shards' stops do not add up. Each such day adds 1/32 to the disk that keys take.
- A round comes every 1/1024 of the window, which is 84 s, and a key lasts up to that much longer. It costs each shard one read and one logged command. At 1,000 shards that is 24 calls a second from one node,
  and `SharedHorizonTest` counts the commands at that size. Until shard 0 has run for a key's life, only it is asked.
- A payment does nothing new.
- A test that lets keys expire must now run a round.
