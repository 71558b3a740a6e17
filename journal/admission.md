# One admission rule

## Problem

The [first rules](overload.md) counted a request's bytes, and neither its work nor its answer. A request for a page of the feed
is a hundred bytes and its answer can be a megabyte. So a read-only key could exhaust a node's heap, callers with no key could
use up its direct memory, connections or file descriptors, and a few readers could turn the payments of other nodes into 503s.
There were also about ten thresholds, several of which measured latency that the others had caused.

The node is also moving to one event loop for each core, which will run consensus too. Netty's decoder parses all that a socket
gives, in one go, so a few pipelining callers could have held that loop for long enough to cause an election.

## The first rule

[Patience](#patience-and-what-refusals-cost) says what has changed in it since.

**A request starts when its lane has room, and is refused if it has not started within half a second.** Its cost is its head,
four times its body, a fixed overhead, and its expected answer: 512 KiB for a page, and for another read the size of the last
answer on its connection. Memory, connections and the length of a turn each have one plain bound beside it.

| Question | Options | Choice |
|---|---|---|
| When there is no room | Refuse at once; wait briefly | Wait. A waiting request costs nothing, a burst or a failover then needs no exception, and a caller with a bounded number of connections cannot ask for refusals faster than one round each half second |
| How much room | Fixed; what was finished lately | Fixed for reads. For writes also the last quarter second, since a fixed room caps the rate at room over latency. A model with 150 ms of latency is a test |
| Order in line | Oldest first; newest first | Oldest first until the oldest has waited 250 ms, then newest. Oldest first alone would make every admitted request wait the full time |
| Parsing | Netty's decoder in the pipeline; our own parser; Netty's decoder, pulled | Pulled, one request ahead. The rest stays as bytes, and the socket is not read |
| Who gives way for memory | The largest; the oldest; the product | The product. An honest batch is larger than a stalled reader's buffer, but is not held for long |
| Finding retries | A hint of recent keys; joining the attempt under way | Joining, on one loop. The hint and its 4 MB went. A retry through another loop or node still meets the first attempt on the key's shard |

Only the chosen options were built. One old rule stays: a request whose callers have all gone stops fighting rivals for an
account's funds after two tries, since its retry may be on another node, and they would compete.

## Greedy and stalled callers

Three nodes with 2 GB heaps and two cores each by their settings, `payledger bench --rate 3000` for 30 s, and for 20 s of that
`payledger chaos crowd`: 5,004 connections in six habits, with the same API key as the bench. Each row is one run, on a
32-core machine whose load from other work was 10 to 60, so only large differences count.

| Build | Payments/s | p50 | p99 | Resent | Wrong answers | Nodes lost |
|---|---|---|---|---|---|---|
| 0.3.0 | 765, and at most 124 in the sampled seconds of the crowd | 19 s | 36 s | 451,560 | 0 | 0, but 20 leaders were elected, against 5 below |
| Lanes, and turns by API key | 2,993 | 100 ms | 3.4 s | 9,584 | 0 | 0 |
| Deep pipelines wait apart, and a turn is a cost, not a connection | 3,011 | 62 ms | 1.1 s | 0 | 0 | 0 |
| Answers before new requests, payments before reads | 3,012 | 33 ms | 0.52 s | 1,289 | 0 | 0 |
| The same, on the loops that also carry the peers' traffic | 3,007 | 38 ms | 0.87 s | 1,340 | 0 | 0, with 6 leaders elected |

Without the crowd, p50 was 4 to 8 ms. In the fourth row the worst waits came in the first seconds, while the crowd connected;
from then on each sampled second's p99 was 69 to 149 ms. One more run of nearly that build, while the machine's load was 51, had
a p99 of 2.6 s and was slow before the crowd came.

- 72 connections pipelining pages of 10 KB records: the mix kept 2,993 payments/s with nothing resent, at a p99 of 259 ms.
- 16,383 connections that never finish their headers, against one node with `ulimit -n` 20,000: it held about 10,080 descriptors,
  `/health` answered 200 in 2 to 122 ms, and a bench and a backup succeeded. Its temporary directory was mounted `noexec`.

## Floods of payments

The goal is 90% of the peak at three times the peak, 70% at ten times, and recovery within a second. Three nodes had one core
each, and `payledger chaos overload` offered each rate for 8 s, on 2,048 connections a node with 16 requests on each. The machine's
other work ran on the same cores at a lower priority, and its load is given, since it moved the results more than the code did.

| Build | Machine's load | Peak | At 3x | At 10x | p99 in the second second after 3x |
|---|---|---|---|---|---|
| The rule | 16 | 49,252/s | 87% | 106% | 57 ms |
| The rule, on the shared loops | 52 | 42,096/s | 54% | 89% | 2.0 s |
| The same | 44 | 44,748/s | 63% | 83% | 1.1 s |
| The same | 38 | 38,141/s | 88% | 93% | 94 ms |
| 0.3.0, beside the second row | 51 | 43,104/s | 72% | 75% | 66 ms |
| Refusals held strictly to an eighth of the time, beside the third | 44 | 37,304/s | 63% | 95% | 3.3 s |
| No reading behind a waiting request, beside the fourth | 38 | 37,559/s | 82% | 101% | 70 ms |

So the goal at ten times is met, and that at three times is not. In the one run side by side, 0.3.0 did better at three times. The
last two rows gained nothing and were dropped. After ten times, latency took over 3 s to recover; the generator goes on sending
its own backlog for 2 s of that.

Three more runs are left out of the table, because their short warm-up put the peak below what the flood then achieved: 121% and
95% for the rule, and for 0.3.0 136% and 51%, and 140% and 83%. In that run of the rule, and in the second row, the first seconds at
half of the peak met 4,000 to 5,000 refusals, where 0.3.0 had none.

Three times is probably harder than ten because the generator then has no backlog, and sends each request by itself, so that each
refusal costs a read and a write. That was not profiled.

## Wrong guesses

- **That separate lanes are enough.** An honest read that is refused holds its caller's connection, and the caller's payments
  queue behind it, in the client. Fairness was needed within a lane too.
- **That fixed slices of a turn are fair.** Most of a read's work is done when its reply arrives, outside any slice. Greedy reads
  made the turns long, and the payments' one millisecond in each was too little. Order fixed it, and not size.
- **That refusals could have what time is left.** With 125 µs in each turn, a flood at three times the peak got almost no
  refusals. Throughput held, but the callers timed out with no answer. They now get at least an eighth of the time, and whatever is spare.

## Patience, and what refusals cost

On three separate one-core machines, a caller with only 48 batches in flight had 1.5 million payments refused in 35 s while
cores idled. The room was a quarter second of work and the wait half a second, so any caller whose own window made a latency
over three quarters of a second was refused, rested for `Retry-After`, and left the node idle. A shard also refused new keys
after 200 ms of backlog, which was less than the queue that admission itself allowed.

**A request now waits in order for two seconds. Only a line that has had more than 64 requests for a whole second is a flood,
and gets the first rule: newest first, and half a second.** The horizon is 300 ms, and a shard's backlog 900 ms. With three
one-core nodes on one busy machine, the same 48 batches then ran at 72,200 payments/s, and the node that was checked had
refused none (one run).

| Tried | Result |
|---|---|
| A horizon of 400 ms, twice the round trip of a large cluster | The model no longer recovered within 1.1 s. 300 ms does, and grows the room at a latency of 200 ms |
| A flood only after two seconds | Offered 100,000/s against a peak near 45,000, it served 38,000-49,000 and was back in the second second. At 140,000 against at least 50,000 it served 30,000-41,000 and took over 3 s, since all that piled up had to be refused. One second was chosen by reasoning; its own run was too disturbed to compare |

Refusals used to get any spare time of the loop. On one core no time is spare: the compiler and the store's workers need it, and
a cold node that refuses stays cold. One cold cluster was offered 130,000 single payments a second, on a machine with a load of
47, and the rule was switched every 6 s while it ran. The figures are mean payments served a second, in the order run.

| Refusals get | First round | Second | Third |
|---|---|---|---|
| An eighth, and all spare time | 9,400 | 12,300 | 13,700 |
| Strictly an eighth | 16,200 | 17,400 | 26,600 |
| Strictly a quarter | 12,400 | 17,200 | 32,300 |

The node was warming throughout, but each step from spare time to the strict eighth gained, and neither step back did. The strict
eighth stays, which reverses a choice above that was measured on warm nodes. Its price is that most of a flood then gets no
answer in time rather than a 429.

With that rule, a warm cluster served 60,000 single payments a second at a p99 of 42-65 ms, and was not tried higher. Offered
150,000 it served 54,000-73,000, and its p99 was back to 45 ms in the fourth second after the flood, so the goal of one second is
missed. In a run beside a test suite it fell from 30,000 to 9,000-18,000 for 25 s, and then served 23,000-43,000 of 500,000.
Whether the other work alone caused that fall, or latency over the horizon also shrank the room, was not found out.

**Scans.** `export balances` beside 10,000 single payments a second raised their p99 from 14-25 ms to 45-80 ms. A loop that serves
writes now runs one page of balances at a time, and rests for four times as long as the page took. The p99 then went from 21-32 ms
to 27-40 ms, with one second at 82 ms, and the export from 60,000 to 29,000 balances a second (one run each, load 42-50). The goal
of 20% is not shown. The feed is not paced, because its readers must be able to keep up with the payments.

## Floods again

Four things were found to be wrong with the rule above.

- **A line was judged by its length alone.** 2,000 connections that each waited for their answer were taken for a flood, and newest-first
  then starved the oldest. Flat out, the mix had 38,000-45,000 requests resent in each of three runs. A line is now long only if its
  oldest has waited 250 ms.
- **A stall counted towards a flood**, so a failover of 1.5 s ended in refusals, which 0.3.0 had not done. The flood's clock now stands
  still while the lane finishes nothing.
- **One read that found no room held up its whole stream**, and the room for reads was fixed. Reads now have as much as writes, and a
  stream's waiting reads are set aside. A test shows that. Whether it was the cause of a collapse seen on cold four-core nodes was not checked.
- **Starting requests at once hid the overload.** After [that change](requests-in-place.md), the backlog sat in the queue of ready connections, where
  nothing is refused. Offered 110,000 and 250,000 a second, a node served 70,000 and 87,000, and gave no 429 at all. A loop that has been behind
  for 50 ms now puts requests in line. That costs some of the throughput, as the table shows, and gives callers an answer.

A flood's wait is now 300 ms, and refusals get a sixth of the time, their write included. A connection is not read behind a request that waits, so
a read and a write serve many refusals. Four settings of these were tried once each on a machine whose speed varied more than they differed, so the choice is by
reasoning: a sixth is the most that leaves four fifths of the peak to callers who retry.

A lone node had one core, and `chaos overload` offered each rate for 6 s. The first row is an earlier build of the whole node.

| Build | Most served short of a flood | Of 110,000 | Of 210,000 (first row: 250,000) | Slow seconds after each |
|---|---|---|---|---|
| Before | 38,700 | 42,300 | 41,300 | 4; 4 |
| Now | 64,300 | 50,400 | 57,100 | 2; 3 |
| Now, again | 71,400 | 55,900 | 65,700 | 1; 3 |

So about 90% is kept at three times the peak, less just above the peak, and recovery within a second is missed. Beyond what a sixth of the time can refuse,
the flood waits in the generator, which sends it for 2 s more. Ten times the peak was more than the generator could offer.

Three nodes that shared one core did far worse in some runs: 8,000-37,000 of 60,000-75,000 offered, against peaks of 15,000-25,000. Each takes its sixth
by the clock, so together they may spend half of the core on refusals. The machine's speed also halved between runs, and the two were not told apart.

Three one-core nodes with a peak of 33,000-38,000 through the client were paused for several seconds under 30,000 a second. They then served
36,000-52,000 until the backlog had gone, with every answer right (one run).

## Five times capacity

The goal is 90% of capacity through the client and 70% to callers that never back off, with every call ended within 3 s, and all normal 3 s afterwards. Four things changed.

- **A wait counts from the request's arrival.** See [the stream that stalled](bugs/cut-off-node-stalls-stream.md).
- **A flood waits 100 ms, not 300, and refusals get a quarter of the time, not a sixth.** The long wait was meant to slow a flood, but it only moved the queue into the caller.
- **What cannot be refused within 2.5 s is cut off,** by ending its connection. That costs one refusal, however much is behind it.
- **The Java client keeps its backlog.** It writes at most 1 MB that its node has not reached, and a caller that keeps running into `maxPending` may have only a second of calls pending.
  A bound by age alone was not built, since it would refuse an import that waits for its answers.

`tools/drills/hardship.sh` offered three one-core nodes five times their capacity of payments for 12 s, on the benchmark machine, with the builds in turn.

| | Capacity | Served | Refused a second | Never sent, of 6 million | Longest wait | Slow seconds afterwards |
|---|---|---|---|---|---|---|
| 0.5.0, never backing off | 99,000-105,000 | 95%, 97%, 87% | 165,000-168,000 | 1.9, 2.1, 2.2 million | 3.7-3.9 s | 5, 5, 6 |
| Now | 95,000-104,000 | 75%, 74%, 69% | 270,000-278,000 | 0.43, 0.46, 0.83 million | 3.7-3.8 s | 5, 5, 5 |
| 0.5.0, through the client | 119,000-134,000 | 112%, 102%, 110% | | 0 | 1.5-1.7 s | 2, 2, 2 |
| Now | 100,000-126,000 | 97%, 96%, 116% | | 0 | 1.1-1.8 s | 2, 2, 2 |

The client met its goal before, at this capacity, since its 100,000 pending calls are under a second's worth. The new bound matters only to a slower cluster, and was not measured on one.

**The goal for callers that never back off is missed.** The generator has 98,304 places on its connections, and a request that finds none for 3 s is never sent. To take all of five times its capacity and serve 70%, a node must read and refuse a request
for 7% of what a payment costs, which is 2.1 µs here. A refusal cost about 2.4 µs and its read 0.5. In a profile, the write to the socket was half of the refusal, though sixteen shared it, and parsing a third. A refusal has since lost its three readings of the clock.
So at this rate a node can answer everything or serve 70%, but not both. Three nodes that shared one core had a capacity of 25,000, and there the drill met the first half: 75% served and every request answered, the slowest after 3.1 s, against 15,046 unanswered for 0.5.0 (one run each, on a busy machine).

The 30 s partition's backlog is bound by capacity. At 25,000 a second of the mix it cleared in 35 and 40 s, against 42 and 42 for 0.5.0, and a third pair on a disturbed host did not finish. Those nodes carry 68,000 a second flat out,
so they cannot do it in under 17 s.

[Later runs](hardships.md#floods) found that the generator had caused part of the slow recovery from a flood.

### Four fifths at five times capacity

The goal became 80% served, with a recovery that needs no help. A node serves about what its refusals leave, and a profile of those was flat: parsing the head, and the write. So writes' refusals get a sixth of the time again.
They get a quarter only while some request has waited its whole two seconds.

`hardship.sh flood` and `client-flood` ran side by side on the benchmark machine, with the builds in turn. Its host took time from the runs marked with a star, so their capacity was measured too low.

| | Before | Now |
|---|---|---|
| Single requests: capacity, thousands a second | 69* / 96 / 120 | 91 / 72* / 117 |
| Served | 84%* / 77% / 67% | 83% / 117%* / 80% |
| Refused, thousands a second | 186* / 267 / 296 | 170 / 181* / 200 |
| Never answered, thousands | 145* / 162 / 812 | 1,096 / 3* / 1,688 |
| Slow seconds afterwards | 1 / 1 / 2 | 2 / 1 / 2 |
| Through the client: served | 145% / 107% / 128% | 142% / 130% / 104% |

The goal is met in each run, narrowly. The ranges overlap if the disturbed runs count, and the client met it before. **The price is that more of such a flood gets no answer, and waits in its sender.**
Callers that send one request at a time on each of 2,048 connections were not refused at all by a lone node, since they can have so few waiting. It served its whole capacity (one run, on a busy machine).

### A refusal for every request

`AdmissionTest.givesEachRequestOfALargeFloodAnAnswerOrARefusalOfItsOwn` stays an expected failure, and no share of the time can make it pass. It offers 300,000 requests, of which at most 60,000 can be served
in its 6 s. Refusing the other 240,000 at 25 µs each takes all 6 s. `answersAllOfALargeFloodWithinThreeSeconds` offers the same flood, and demands that refusals take under 0.9 s of the first three.
Any node has a rate beyond which it cannot even read what it is sent. Only cheaper refusals would move that rate, and their profile was flat.

## Pacing by bytes

The scans' rest depended on their latency, and the feed and backups had none. Each lane of pages now has a rate of bytes while its loop serves writes, and pages of
the whole ledger are cut short. Three nodes had one core each, under the mix at 10,000 a second through the client. Each figure is the median of twelve
seconds' p99, between two such periods with no bulk read.

| Beside the payments | Pace of each node; rows in a page | p99 | Before and after |
|---|---|---|---|
| `export entries` | 16 MB/s; 200 | 32 ms | 26 and 29 ms |
| | 16 MB/s; 50 | 24 ms | 29 and 20 ms |
| | 5 MB/s; 200 | 23 ms | 20 and 16 ms |
| `export balances` | 1.5 MB/s; 200 | 28 ms | 19 and 23 ms |
| | 0.5 MB/s; 100 | 27 ms | 23 and 20 ms |
| `backup`, whole and repeated | 24 MB/s | 37 ms | 20 and 29 ms |
| | 8 MB/s | 30 ms | 29 and 18 ms |

The goal of 20% is not shown, and a slower pace helped little. In an earlier pair of runs, where the exporter shared the generator's cores and the nodes' disk,
pacing changed entries not at all (about 80% more), balances from about 45% to 25%, and backups from about 65% to 45%. A fixed pace for the feed was dropped, since
its reader must keep up with any rate of payments: its rate and its pages now grow with the loop's writes. The final settings were not measured.

## What is still open

- A turn is bounded for parsing, starting, refusing and writing. Netty's pass over the ready sockets, and the rendering of one
  page or of one batch of several megabytes, are not sliced. Their lengths were not measured.
- The crowd was not run over TLS.
- A one-core node of 0.6.0 refused about 100,000 requests a second. The rest of a larger flood got no refusal.

## The rules in 0.6.0

- A request is charged for its body, its work and the expected size of its answer. Each HTTP thread has 2 MiB of room for
  each kind of request: about 1,400 payments, 1,500 small reads or four pages of a list. Writes and notifications may also
  have as much under way as they finished in the last 300 ms, and reads as much as the writes. A void, a reversal or the look-up of a
  transaction is charged 8 KB more, for the stored record that its answer repeats.
- The kinds are writes, notifications, reads, lists, balances, backups, operators' requests, and public pages such as `/health`. None can use
  another's room. When a thread is short of time, payments go before reads and lists. In a stream they also pass up to about 2,500
  reads that wait for room.
- While a thread serves writes, it paces bulk reads. Each second it gives 1.5 MB of `GET /v1/balances`, about 15,000 rows in pages of 100,
  and 16 MB of backups. Lists and the feed get 12 MB, about 25,000 transactions, and more than one for each write that the thread
  serves. The feed's pages have 200 rows, or more if the writes are many. Spread a faster reader over several connections and nodes.
- API keys take turns, so give each program its own. A key floods a thread once more than 64 of its requests have waited, the oldest for over 250 ms, for
  most of a second in which the ledger was answering, or so many wait within a second of a refusal. Its newest then go first, and those that have waited 100 ms get 429.
- Each kind's refusals get at most a quarter of a thread's time. If that leaves a request waiting for 2.5 s, it gets 429, and a connection with many more behind it is closed.
- A request that has started is finished, and a retry that reaches the same thread joins it. Only one whose callers have
  all gone gives up, and only when it meets rivals for an account's funds.
- A shard that has answered nothing within 500 ms for a second, while another is prompt, gets 429 for all but its share of about a thousand calls.
  So it can delay other shards' calls only until its first ones have ended, within three seconds.
- A shard with a backlog refuses new keys before the second step of a payment.
