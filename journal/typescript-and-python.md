# Clients for TypeScript and Python

## The problem

A user of either language had to write retries and the rules for "refused" alone, and paid with one HTTP request each. In an earlier trial on two busy cores, Node made
3,000 payments a second that way, and Python 470. The goal was eight times the plain figure, side by side.

## Choices

| Question | Chosen | Passed over |
|---|---|---|
| Transport | `/v1/stream` alone. Until a lasting stream has answered, each packet is a short stream. | Java's three paths of streams, batches and single requests. A short stream passes a gateway that buffers just as a batch does, with no second format. |
| Python's HTTP | About 100 lines on asyncio's sockets | The standard library cannot read an answer while it writes the request. A dependency would be the user's to keep in step. Not measured. |
| Python without asyncio | `BlockingLedger` runs a `Ledger` on a thread, one for each process id | A second implementation on threads |
| A name's addresses | Each counts as a node | The first draft left them to the runtime's own attempts to connect. Those pass an address that refuses, but never one that connects and is then silent. |
| Rejections | Counted by URL | Counted by address, a bad request to `localhost` would wait until its deadline for a dead `::1`. |
| Money in TypeScript | `number` for amounts, and `bigint` for sums, read from the `_text` fields | `bigint` throughout needs a JSON parser of our own on Node 20, and no amount is above 2^53 - 1. |
| Tests | One Java class plays the scenarios, through a short driver in each language | A suite for each language would write the faults and the checks of the books three times. |

## Speed

The caller and three nodes shared two cores of a machine whose other cores were all busy, so compare only within a round. Each run had 5,000 new customers and 200 merchants, of whom the
busiest got a quarter of the payments. Keys were tagged, and answers were whole payments. Every answer and final balance was right. The numbers of callers were the best of two or three that we tried.

| Payments a second | Round 1 | Round 2 | Round 3 | Caller's CPU for each |
|---|---|---|---|---|
| Node, `fetch` | 380 | 839 | 952 | 994-1,538 µs |
| Node, `node:http` | 2,304 | 3,994 | 4,242 | 137-174 µs |
| Node, `Ledger` | 18,457 | 28,875 | 28,484 | 30-33 µs |
| Python, `urllib` | 1,197 | 1,476 | 1,445 | 544-626 µs |
| Python, `http.client` | 2,323 | 2,608 | 2,666 | 276-320 µs |
| Python, `BlockingLedger` | 3,552 | 3,470 | 3,301 | 181-239 µs |
| Python, `Ledger` | 12,634 | 12,299 | 11,612 | 69-78 µs |

Against each language's usual call the goal is met: 30 to 49 times `fetch`, and 8.0 to 10.6 times `urllib`. Against the leanest plain call it is missed: 6.7 to 8.0 times `node:http`, and 4.4 to 5.4
times `http.client`. `BlockingLedger` gains little, probably because each call wakes two threads, and it is there for the retries. It was tried only with 64.

We guessed that Node's hash in `BigInt` and its timer for each call would be worth replacing. In a profile they took 1.2% and 0.6%, while JSON took 22%, the collector 16%, and waiting for the nodes 20%.
So we left the TypeScript client as it was.

### Python, step by step

Each step includes those above it. The three rounds alternated, with 1,000 callers.

| Step | CPU for each payment, µs | Payments a second |
|---|---|---|
| The first draft | 88, 79, 88 | 10,413, 11,454, 10,573 |
| One timer for all deadlines in 10 ms | 72, 79, 70 | 11,422, 11,610, 13,232 |
| One flat list of leaders | 65, 75, 71 | 12,110, 12,122, 13,150 |
| `raw_decode` in place of `json.loads` | 64, 69, 64 | 12,710, 13,067, 14,524 |
| No closures for a call's line and target | 60, 69, 63 | 14,035, 13,122, 14,696 |

Together they gain over a quarter, though no step's range clears that of the one before. The floor is 30 µs: that is the load itself, JSON both ways and one future, with no client and no network. Eight times
`http.client` needs about 45 µs. The shared timer brought a bug, which a test caught: a retry that had been capped at the deadline now ran just before it, against `Retry-After`.

### A second pass

Python now hashes a key only where leaders are known, picks the least busy node once for a run of calls, parses a packet's answers as one array, and has fewer objects and coroutines for a call.
They were timed only together. In three alternating runs its CPU for a payment fell from 49, 42 and 45 µs to 36, 28 and 28. Runs of a fixed 32 calls left nodes unused under a light load, which a test caught, so
a run now grows with the load. Parsing answers as one array gained nothing in Node (16, 15 and 14 µs, against 13, 18 and 15), and was dropped.

`clients.sh` then gave these, on two cores, with Debian's Python and runs of a fixed length.

| Payments a second | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Node, `fetch` | 1,673 | 1,585 | 1,404 |
| Node, `node:http` | 7,973 | 7,083 | 5,720 |
| Node, `Ledger` | 59,520 | 44,394 | 48,124 |
| Python, `urllib` | 1,848 | 1,715 | 1,627 |
| Python, `http.client` | 4,586 | 6,170 | 4,216 |
| Python, `BlockingLedger` | 3,906 | 4,778 | 5,005 |
| Python, `Ledger` | 21,580 | 22,063 | 23,581 |

That is 28 to 36 times `fetch` and 12 to 14 times `urllib`. The goal is still **missed** against the leanest calls: 6.3 to 8.4 times `node:http`, and 3.6 to 5.6 times `http.client`.

### A third pass

On two cores the nodes take 0.7 to 1.0 of a core beside Python, so their cost counts as much as the client's. The floor, as above, was 11 to 12 µs in this sitting. Python's collector took a fifth of its CPU,
since a packet's answers were all parsed before any caller took one. Other work shared the cores during these trials, and runs of the same code differed by a third.

| Trial | Result | Kept |
|---|---|---|
| Send a packet as soon as it has 32 or 128 calls, so that the nodes work meanwhile | 13,100 to 21,500 a second, against 18,200 to 19,100. We had taken the client's idle share for waiting, but the cores were 90% busy | No |
| No object for an attempt, and a link's books kept once for several answers | 29, 39 and 38 µs, against 35, 40 and 41 at the same moments | Yes |
| Parse 16 answers, and then let their callers run | The collector took 0.05 s of a run, against 0.65 s. The rate did not rise, since smaller packets cost the nodes more | Yes |
| The same, with 6 ms between packets | 21,500 to 25,200 a second, against 18,200 to 20,200 with 1 ms | Yes, as a gap that grows with the unanswered calls, from 1 to 10 ms |
| `BlockingLedger` wakes its loop once for calls that arrive together, and waits on a queue in place of two futures | 4,200 to 4,800 a second, against 2,800 to 3,300 | Yes |

With a fixed 16 answers for each turn of the loop, one slow task would throttle the client, so a slow turn earns more. The load itself kept a tuple for each payment, which ran the collector, and now keeps numbers.
"Before" uses that load too, and both have 1,000 callers where the drill had 300. These are `clients.sh`'s three rounds, on two cores of the shared machine and not on the benchmark machine.

| Payments a second | Round 1 | Round 2 | Round 3 | Caller's CPU for each |
|---|---|---|---|---|
| Node, `fetch` | 1,584 | 2,236 | 2,001 | 410-533 µs |
| Node, `node:http` | 7,357 | 7,757 | 6,890 | 79-92 µs |
| Node, `Ledger` | 42,738 | 55,995 | 48,439 | 12-15 µs |
| Python, `urllib` | 1,627 | 1,599 | 2,002 | 487-591 µs |
| Python, `http.client` | 3,875 | 3,143 | 4,056 | 226-289 µs |
| Python, `BlockingLedger`, before | 5,340 | 4,201 | 5,061 | 155-203 µs |
| Python, `BlockingLedger` | 6,746 | 5,911 | 6,491 | 113-136 µs |
| Python, `Ledger`, before | 26,552 | 23,397 | 24,309 | 31-35 µs |
| Python, `Ledger` | 28,977 | 30,971 | 29,993 | 23-25 µs |

Python has 7.5, 9.9 and 7.4 times `http.client`, so it **misses** the goal in two rounds of three. Node has 5.8, 7.2 and 7.0 times `node:http`, and **misses** it too. An hour earlier the same TypeScript had 11.2, 7.8 and 5.8.
It was not changed: the nodes take three fifths of the CPU there, and in the client JSON takes 29% and the collector 20%.

### A fourth pass

In TypeScript, a call now lets go of its answer when it ends, calls share timers and have no closures, and the gap between packets grows to 5 ms. They were timed only together, and the collector's share fell from 19% to 11%.
Python's client is unchanged, and its load keeps a tuple for each payment again. These ran as in `clients.sh`, on two cores of the shared machine. The last three rounds had newer nodes, and took 4 s in place of 5.

| Thousands of payments a second | Four rounds | Three more | Caller's CPU for each |
|---|---|---|---|
| Node, `node:http` | 6.1, 6.4, 6.3, 5.7 | 6.5, 7.6, 6.6 | 81-111 µs |
| Node, `Ledger`, before | 40.3, 40.6, 41.0, 38.8 | | 18-19 µs |
| Node, `Ledger` | 47.9, 45.9, 44.7, 51.5 | 55.7, 58.9, 53.7 | 9-13 µs |
| Python, `http.client` | 4.3, 3.7, 3.2, 3.9 | 4.2, 3.3, 3.3 | 205-282 µs |
| Python, `Ledger` | 25.4, 33.9, 26.5, 31.6 | 31.6, 33.2, 21.9 | 21-32 µs |

Node has 7.1 to 9.0 times the plain call, and Python 5.9 to 10.1. So the goal is **missed** in four rounds of seven and in three. The nodes take about two thirds of the CPU beside Node. With 256 callers, `node:http` made 7,200 to 7,800.

None of these gained clearly: 5,000 and 2,500 callers, Python's packets to one node at a time, twice its gap, and keeping one of its undocumented C encoders.

## Lists

A list goes through all its pages by itself, since a page that is not the last may be empty, and a caller who read only the first could miss an order. Pages travel on streams of their own, because a
node makes them wait for room, with every payment behind them. They use a second dispatcher, so the rules for retries are not written again.

## Checks

We planted three bugs, and the scenarios caught each: a new key on every retry and `idempotency_key_reused` as a refusal, in both clients, and a balance that passes through a double in TypeScript.
The suite runs Node 20 and Python 3.11. Python's own tests also passed once on 3.12 and 3.13.

## What it cost

The rules for retries now stand in three languages. The shared scenarios and `vectors.json` keep them alike, and add three minutes to the suite on two cores. They found two faults of the Java client:
[it used one address](bugs/client-tries-one-address.md), and it sent the look-up of an `owed:` account to the wrong node, which cost a hop.
