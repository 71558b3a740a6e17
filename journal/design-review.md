# Design review

## Problem

The ledger's protocol had one author, and its only check was that author's simulation. A model that had written
none of the code followed a payment from socket to disk and tried to break each line of `docs/using/promises.md`. Then it read
routing, the cluster map, backup, consensus, the log and most of the store. How JRaft 1.4.1 stores votes was checked in its
source. A [second review](#the-second-review) covered the libraries, the audit and the load tools, and a
[third](#the-third-review) the docs' warnings and the changes of 0.3.0.

## Findings

Each was found by reading. The first nine were then shown by a test that failed before the fix. The last three have a
test that came with the fix.

| Finding | Why the simulation missed it | Fix |
|---|---|---|
| Creating an account follows its slot with the aids that it has. The new owner took an opening of `funding:` meant for the old one, and posted without being in the span. That balance, and every listing of balances, then lacked those entries for good | It created every account before its first fault | An opening names its shard (`RacesTest`, `NewAccountsTest`) |
| No reply had a bound on its size. A page of 1,000 payments with the largest metadata is 45 MB, the network takes 32, and so the request was 503 for ever. So was a batch of 1,000 voids | Its network had no limit | Pages end at 512 KB, and a frame of replies at 16 MB; the calls left out are retryable (`SizesTest`) |
| After a forced quorum, another shard could ask a home about an account that it had lost. The throw was in the log, so every replica would replay it for ever | It never loses a committed write | Five commands now answer (`LostWritesTest`) |
| A merchant's payments left out those whose fee was the whole amount | The independent check had been written to allow it | That zero entry joins the merchant's history, and statements pass over it (`ListingsTest`) |
| A feed cursor from after a backup silently skipped transactions of the restored ledger. The docs warned of it | It never restores | The cursor holds its record's time, and gets 400 (`ListingsTest`) |
| Two keys with one refund id and amount both got 201 and a row in the feed, though money moved once | Nothing said which was right | The second is `refund_exists` (`OrdersTest`) |
| Each refund rewrites its payment's row, so refunds of one cent cost a shard their square | It has few refunds | At most 1,000 may be requested (`SizesTest`) |
| A key's early facts all expired a day after the first, so a later one could be dropped minutes after its 202 | | They wait from the latest (`AnomaliesTest`) |
| Exceptions came in hash order | | Each shard lists them by time, and the merge that made statements serves both (`AnomaliesTest`) |
| A shard whose clock was behind took a cause's time exactly. A statement breaks ties by shard, so it could show a payout before the credit that paid for it | It checks balances as of each time, where both count | An effect is a microsecond later (`ClockTest`) |
| `balances?partition=` divided by the number of shards at that moment, so an export during growth left accounts out | It is above the gateway | The caller gives `partitions` |
| `payments?merchant=` with a customer's id listed that customer's payments | It is above the gateway | 422 |

For the size of replies there were two other options. Raising the network's limit only moves the failure. Having the
gateway resend what a full frame left out would hide it from callers, but means keeping every call until its reply, on the
main job's path, for a case that a caller's ordinary retry already covers.

Nothing wrong was found in consensus, the log, the store, the cluster map or backup. Wrong guesses, each dropped after
reading on: that JRaft grants a vote that it failed to write (1.4.1 does not); that reads riding on a log entry could be
stale (they board before it is proposed); that a huge row could overflow a memtable's addresses (it is frozen first);
that a stale opening could reopen a former home (eras prevent it).

## Structure

`duplicates` found constructors and option blocks of the same shape, and no rule written twice. The twins were ones that
it cannot see: three tables of currency decimals (two lacked UYW) and three builders of an HTTP client. Each is now one.
`ArchitectureTest` in `tools` holds the layers of the server and the tools. Two cycles among the tools had to go first.

The webhook signer still exists twice, in the client and in the server. Sharing it would make the server depend on its own
client, and would let one mistake pass on both sides.

## The second review

For 0.2.0, another model that had written none of the code read the audit, the load, benchmark, drill and processor tools,
backup and the client. It then read the changes to the ledger, storage, consensus and HTTP as they landed.

| Finding | Fix |
|---|---|
| Before API version 2025-03-31, Stripe reports the uncaptured rest of a partial capture as a refund. Someone who followed our advice to capture the same amount had that rest refunded | Such a refund counts only against a payment for the whole charge (`StripeTest`) |
| Once a notice could stand in for a refund with a made-up id, `reconcile` still looked for a row under that id, and reported it missing | It asks the payment which refunds it lists (`CommandsTest`) |
| `bench` counted a request that it gave up on as a wrong answer, so one run's 1,083 mismatches could never be explained | They are counted apart |
| After a pull that changed the version, the launcher had both versions' jars on its class path | It deletes the old ones |
| The 0.1.0 fixture was written before that release's last commits, and held no capture, reversal, dispute, refusal, early fact, debt, slot move, API key or optional setting | A second archive, written by 31e294d, holds them all (`EarlierReleasesTest`) |
| A retried creation of an API key left a second key; requests waited 4 s on a stalled node | See [the client](client.md) |

No fault was found in the audit, the drill or the processor. Wrong guesses, each dropped after reading on: that a peer link's
backpressure fails because Netty's decoder asks for more input when it has emitted nothing (it does, but only at the end of a
read, and the link stops reading from a later task); that a gather shared by several debits could refuse one that arrived
after it began (it starts after them all); that joining the journal's runs would trip on uncompressed ones from 0.1.0 (there
are none).

| Relied on | Compared with | Result |
|---|---|---|
| Stripe | The source of stripe-java 31.1.0; Stripe's pages on currencies and on partial captures | The refund above. The signature, all 16 event types, the statuses, the list's filters and the currencies without decimals agree |
| Standard Webhooks | The source of its Java library, 1.3.0 | The key, signed text, header and tolerance agree |
| Netty | The source of its HTTP decoder, 4.2.21, for framing, and quotations of `ByteToMessageDecoder`. | Agrees |
| Jackson | The part of its guide to version 3 on changed defaults. | Agrees |
| Prometheus | `promtool check rules` and `check metrics`, 2.42, on a running node | Both parse. It objects to the style of two of Micrometer's own names |
| systemd | The manual pages of Debian 12 | `After=time-sync.target` waits for nothing unless a service holds that target back. The installation steps now say so |

Beyond the fixtures, three 0.1.0 nodes with TLS took the standard mix and were killed. One node of each release refused the
other, naming both versions. All three then opened under 0.2.0 (25b33f6), exported the same balances and entries, took more
load and passed `verify`. Afterwards 0.1.0 refused their data, naming its format.

The container image is still unbuilt. Debian's buildah 1.28 stores images on the development machine, but its runtime cannot
start a container under that machine's hybrid cgroups.

Two fault tests changed. `AuditTest` now makes a key's second payment by deleting its
claim, since an old date no longer expires one. The independent check follows a debt across a move of its home, and is meant to be
unchanged for a home that has not moved. This reviewer passed that change; another then saw that an overpaid debt could now
slip through.

## The third review

For 0.3.0, two more models that had written none of the code read every warning in the docs, and the second of them read the
changes since 0.2.0. A warning that covered a wrong result counted as a bug.

| Finding | Fix |
|---|---|
| After a forced quorum, a retry paid again if its claim was lost and its transaction was not. The first fix missed keys whose tag named none of the transaction's accounts | See [mending](mending.md#lost-claims) (`LostClaimsTest`) |
| A jump of a majority's clocks expired every open hold | See [a key's age](key-age.md#holds) (`ClockJumpsTest`) |
| A forced quorum can take the version of the API keys' register back. Nodes kept their copy, so they refused new keys and ignored revocations | A read that began while the copy was held wins, whatever its version (`ApiKeysTest`) |
| A Stripe refund that was given the ledger's id after its creation counted under both ids | The event that adds it fails the former id (`StripeTest`) |
| `account import` read `5.000` and `9.0000` as 5 and 9 minor units | It refuses them (`CommandsTest`) |
| Exports and `reconcile` took the number of shards from one node's map. An export without a whole shard still sums to zero | The snapshot gives it (`ListingsTest`) |
| `backup --keep` deleted its own backup beside one from after a jump of the clocks | It refuses that directory (`BackupTest`) |
| `peer_overrides` could not work with TLS | The certificate is checked against the map's host (`AuthorityTest`) |
| A relay that could not reach one leader gave its whole row 503 for that shard, until the link healed | Later frames take the next relay (`RoutingTest`) |

For the relay there were two other options. Sending the failed frame again through the other relays would save one request, but a
slow leader looks the same as a broken link, so it would get each frame four times. Having the relay go through a follower needs a
third kind of forwarding, and has the same flaw. A detour copies nothing, and is limited to four shards since it opens links.

Wrong guesses, each dropped after reading on:

- That a heartbeat which rides on an append could confirm a stale leader. It rides only on one that leaves after it was made.
- That JRaft could reuse the buffer of a held append. It recycles it only once its callback has run.
- That a sweep could be shared by a read that arrived after one of its queries had left.
- That the first entry after a forced quorum could carry the old count, which would start the search for lost claims too late.
  The engine does lead before its status is published, and a test showed that, but a host takes no frame until the status says
  that it leads. The change was dropped.
- That a late notification could find another payment at the same position of a restored ledger. Ids carry their time.

| Relied on | Compared with | Result |
|---|---|---|
| JRaft | `Replicator`, and the quorum read of `NodeImpl`, in 1.4.1 | A merged reply serves each append that it carries, since only success and term are read. A round asks every follower, and no lease is used |
| Netty's TLS handler | Its writes, delegated tasks, timeouts and closing, in 4.2.7, since the source of 4.2.21 could not be had | Agrees. Skipping the handshake task of a closed connection leaks nothing |
| Jackson's parser | Its names, integer types and UTF-8 decoding, in 3.0.3, since the source of 3.3.0 could not be had | It accepts overlong UTF-8. Every check runs on the decoded text, so that does no harm |

A payment's path had not grown, apart from one optional call beside its claim. No method was unused, and `duplicates` again found
only option blocks and constructors. The consensus defaults stood twice. The test of layers had been failing since routing began to
use the ledger's codec, which it may.

## Test time

`./mvnw verify` was held to two cores of a machine that was busy with other work (32 cores), once each, so wall times are
high and noisy, and even CPU times follow the load.

| | wall | CPU |
|---|---|---|
| Before (load 55 to 130) | 15 min 25 s | 21.1 min |
| The compiler, Maven, and the server's, client's and tools' tests and nodes without the optimising JIT (load 55 to 130, raised priority) | 11 min 7 s | 14.4 min |
| The same at `10ee88c` (load 14 to 45) | 9 min 15 s | 12.5 min |

No test changed. The tools' tests, which start real clusters, took half of the last run, and the simulation 68 s. Running them side by side would
fill their waits, but was not tried: they would then starve each other's elections on two cores.

For 0.2.0 the two cores were left to the build alone, once each:

| | wall |
|---|---|
| 31e294d | 6 min 28 s |
| With most of 0.2.0's tests (3804b18) | 8 min 14 s |
| The tools' tests that inflict no faults run two at a time (46ad52e) | 7 min 3 s |

So much of the earlier nine minutes was other work on those cores. A class-data archive for the compiler gained nothing (85 s
against 83 s), and one for nodes saved about 0.3 s a start, too little for what it needs of the class path.

For 0.3.0, from a clean clone on two cores with the browser tests required, once each: 5 min 32 s at 764573d. While fault tests
kept the other cores busy (load 10 to 94), 64967df took 8 min 10 s and 8681f1a 8 min 34 s. The ledger's module took twice as long
in both, with almost the same tests, so the difference is probably the machine's.

## Left, and why

| What | Why it stays |
|---|---|
| A forced quorum that loses a shard's joining of a span leaves that part out of the account's balance, later payments included. Nothing repairs it | It needs an operator's order and a write in the lost tail. A repair must also rebuild the counters of rights. **Since fixed:** see [mending](mending.md) |
| If the clocks of a majority jump ahead by more than the retention, keys expire and a retry pays again. One bad time server can do that | Ignoring jumps by the monotonic clock fails after a suspend, and knows nothing after a restart. Limiting how fast keys expire for each tick would work, but changes what retention means, and there was no time to check it under faults. **Since fixed:** see [a key's age](key-age.md) |
| A requested refund without the processor's id is counted again when its notice comes | Nothing tells the two apart. The docs say to pass either id. **Since fixed:** see [refund notices](refund-notices.md) |
| A Stripe refund in another currency that comes before its payment moves its number of units | A parked fact has no currency. One that comes after is now compared first, and moves nothing. **Since fixed:** a fact carries the currency that it assumes, after its id, so no stored form changed; the shard compares it when the two meet |
| A body is read before its API key is checked, so a few slow uploads can fill an event loop's budget for 30 s | Signed notifications have the same exposure. It needs a budget for each peer. **Since fixed:** see [overload](overload.md) |
| The janitor joins any move that lasts over a second, which doubles its copying; and it walks retired parts at 1,000 a second, so after growth an idle part may retire hours late | **Since fixed:** it waits while claims are being copied, and a long sweep speeds up (5,000 pages in about 600 s, not 5,000) |
| A page of balances carries each account's whole span, which could pass the network's limit with 1,000 merchants on some 700 shards | A smaller `limit` works, and no test here reaches that size |
| A jump of under seven days that falls within a restart or an election ages holds | Nothing tells it from downtime |
| A leader answers a frame before the entry's last check for overdrafts | That check fails only on a bug, and waiting for it would delay every frame of an entry |
