# Stripe's events on full nodes

## The problem

In [a drill](eviction.md#measured), Stripe's events went unanswered for over a minute while payments saturated the nodes. Three nodes that shared three cores with both generators did the same. The nodes had answered, but with 429:
they took fewer events than were offered, and the retries piled up. A flooded lane serves its newest requests first, so a single new event mostly got through within a second or two.

## Method

One cold node with two shards had one core. On two others, `bench --client --flat-out` ran for 50 s beside `bench --stripe --rate 500 --batch 200 --connections 2000`, which offers about 1,000 events a second.
Other work shared those cores, and nothing ran on the benchmark machine. Only the first two rows alternated. No answer was wrong.

| Change | Events refused, thousands | An event's longest wait, s |
|---|---|---|
| None | 388, 24, 691, 11 | 50, 16, over 60, 11 |
| An event earns its lane four times the room | 65, 365, 76, 466 | 19, 47, 24, 56 |
| Also a slice of 4 ms for all notifications, in place of 0.5 | 14, 8, 2 | 11, 10, 6 |
| **That slice only in a turn with one of Stripe's signed events** | 19, 8, 15 | 14, 10, 12 |

## Choice

A saturated loop has few turns, and half a millisecond parses only a few events of 3 KB. So four of eight runs fell behind for good, and none of the six with the longer slice did. **The ranges still overlap**, since the old code's good runs were as good.
The last row leaves the standard mix and unsigned floods as they were. A turn that starts such events can be 3.5 ms longer.

## A slice that grows with the turn: built, and dropped

The refusals come from a fixed slice in a turn that grows long, as `AdmissionTest.refusesNoSignedEventWhilePaymentsMakeEachTurnLong` models. So we gave a turn with signed events half of the last turn's length, from 4 to 20 ms.
The method was the one above, for 40 s, on a machine whose load was about 90 on 32 cores. Each row is one run, and no answer was wrong.

| Slice | Notifications that were answered | Requests resent | Requests with no final answer in a minute |
|---|---|---|---|
| 4 ms | 11,424 | 81,355 | 1,510 |
| Growing | 6,362 | 169,057 | 4,949 |

Both fell behind for good, since the node had only a part of its core. So this shows no gain, and cannot rule one out on a quiet machine. The answer is a 429, which Stripe retries, and healing fetches what it gives up on.

## Wrong guesses

- We first blamed the lane's room, which grows only while requests take under 300 ms. Its least size over an event's latency gave just the rate that we saw, and one pair of runs agreed. Three more pairs showed **no gain by itself**.
  It stays because that bound is real, but the longer slice was not tried without it.
- The generator sent a refused event again within 100 ms, against `Retry-After`, which made a dozen refusals for each success. It now waits 1 to 2 s, in every row above. That alone did not end the long waits.

## The growing slice again

The slice now grows after all: to half of the time since the lane's last slice, from 4 to 20 ms. That also counts the turns in which the lane had to yield.
A warm node refused no event at 1,000 a second beside a flat-out client, with or without it. So what is left of the bug needs a cold node, whose core the compilers share.

A cold one-core node then ran as under [Method](#method), for 25 s, on the benchmark machine beside other drills. No answer was wrong.

| | An event's median wait, s | Requests resent, thousands |
|---|---|---|
| Before | 15.7 / 12.2 / 3.1 | 77 / 40 / 9 |
| **The growing slice** | 6.3 / 5.2 / 5.4 | 20 / 33 / 43 |
| Also, writes keep to their least room while signed events wait | 1.0 to 2.5, in six runs | 0.5 to 42 |

**So no gain is shown on a cold node, and it still refuses events.** The slice stays since it removes a bound that the model shows. In a cold node's log, events took about 2 s, which is too long to earn room.
`AdmissionTest.refusesNoSignedEventWhilePaymentsMakeEachCallSlow` models that.

The last row aims at it, but cannot be compared: it always ran second, when the other drills had warmed up. In two pairs on a busy machine it was no better than the slice alone. It was left out because a slow answer from Stripe's API
could then hold payments to their least room, which [costs a quarter of their capacity](fair-keys.md#floods-of-single-calls-still-a-trade). A fair comparison is the next thing to do.

## Signed events take no room

The room was the bound after all. An event costs about 13 KB, so the least room holds 160, and at 2 s each that is 80 a second. Earning four times the room only helped up to a latency of 1.2 s.
A signed event comes from Stripe, whose rate is that of real charges, so room protects nothing from it. **It is now let off like a parked batch, and only memory bounds it.** The fourfold earning is gone.

A cold one-core node ran as under [Method](#method), for 25 s, with the three builds in turn. Other work kept the machine's load near 60, but on other cores. No answer was wrong.

| | Events refused | An event's p99, s | Flat-out payments a second |
|---|---|---|---|
| Before | 14,319 / 11,481 / 10,065 | 9.5 / 8.4 / 8.4 | 7,300 / 5,500 / 4,400 |
| An event earns twelve times the room | 4,258 / 3,412 / 3,103 | 6.1 / 6.1 / 6.6 | 9,100 / 9,200 / 6,300 |
| **It takes no room** | **0 / 0 / 0** | **4.2 / 3.4 / 2.4** | 10,400 / 9,600 / 5,900 |

The last row still had the fourfold earning.
