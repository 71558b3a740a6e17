# Notices that come before their payment

**Problem.** 0.3.0 kept a key's parked facts in one row, and its janitor sent each of them again every second. After 12,000
notices for one key, which took 8.3 s, some of three ordinary payments got 503. Both owners also kept the facts of a slot that moved,
and each copy expired by itself. So a fact could be listed twice, or be listed on one shard and applied from the other. An
exception was listed wherever its subject's slot was, so a closed one came back after a move.

## Who decides

| Option | Why not |
|---|---|
| Both keep a copy, and the exceptions are merged | One copy can still be applied after the other was listed |
| The order carries the facts, as before | Its size grows with them, and the copy left behind expires if the gateway dies |
| **One shard decides: the key's owner until there is a claim, and then the shard that it names** | Chosen |

Notices are copied before they are forgotten, and are forgotten only if nothing has touched them since the copy was read. A payment
with early notices now costs a read and a write more, and other payments cost nothing more. The janitor only looks at each key.
The same 12,000 notices take 0.2 s. On the killed directory of 0.3.0, the node was ready in 4 s, 20 payments of 20 succeeded,
and the key's payment applied all 12,000 in 0.27 s. The limit of 20,000 keeps that one step short.

## Where an exception is listed

| Option | Why not |
|---|---|
| Move exceptions with their slots | Their ids name their shard, and old rows have no index by slot |
| Ask every shard before listing | One shard that is down would stop them all |
| All on the first shard | What 0.3.0 listed elsewhere would be listed again |
| **On the shard that had the slot when the ledger was made** | Chosen. In a ledger that never grew, nothing changes |

A shard that meets another's matter stores a referral in the same step, so none is lost with a gateway. One gap remains: what
0.3.0 listed on an added shard is listed once more if its slot moves again and the matter recurs.

## Wrong guesses

- I took a claim to name its shard for good. The simulation lost a dispute at once: a request that names an id from before a
  restore has its claim redirected. A shard that holds notices with no result now asks the owner, and a redirect takes them along.
- I took a claim's time to be fixed, too. Two of 806,000 whole-node seeds had a notice answered 202, and applied by the janitor seconds
  after its payment. Both had a jump of the clocks, which renews a claim. A scripted test then showed that a notice which carries the old
  claim's time finds no result, and waits although the payment is there. It now asks the key's owner again before it is acknowledged.
- I read a key's notices with a scan, which would pass over every deleted row after them. They are numbered and read singly now.
  This came from reading the code, and was not measured.
- Notices that were already on the executing shard were copied onto themselves. That touched them, so a copy of more than one
  page could never finish. This too came from reading.
