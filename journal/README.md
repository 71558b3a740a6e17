# Journal

One file for each design decision: the problem, the options with their numbers, the choice, and what we got wrong. The
[docs](../README.md#documentation) describe the product as it is; only these pages have its history.

[`bugs/`](bugs) has a file for each bug that was found since 0.4.0: who found it, how it showed, its cause, its fix and
its test. Those that are still open say so.

| Decision | Outcome |
|---|---|
| [The existing project](existing-project.md) | Its limit is a hot row's lock, held through the commit |
| [Key placement](key-placement.md) | A claim on the key's shard, then one commit on the payer's |
| [Card payments](card-payments.md) | Pending money is a sum of its own; a block needs only the home; the janitor sums the trial balance |
| [The ledger's packages](ledger-packages.md) | A package for each feature, in an order that a test enforces |
| [Lists newest first](newest-first.md) | A walk back from a mark; the console formats the amounts in exceptions |
| [A key's age](key-age.md) | Only time that a leader's monotonic clock saw pass counts |
| [One horizon for all shards' keys](shared-horizon.md) | A key is forgotten once every shard has seen its life pass |
| [A hold's two ages](hold-ages.md) | It is captured by the greatest, expires by the least, and waits between them |
| [Sub-accounts](sub-accounts.md) | Entries never cross shards; spending rights do |
| [First payments](first-payments.md) | Invite the payee's part during the claim, until its home shows that to be needless |
| [Wide reads](wide-reads.md) | Shared sweeps, with one query for each shard |
| [A keyed refund and its notice](refund-notices.md) | Pair the set of requests with the set of notices, by amount |
| [Joining with a token](joining.md) | The certificate is signed with the token, whose use is part of the map; a silent node is only marked as dead |
| [The archive](archive.md) | Ship the committed log every 4 s and a checkpoint hourly, and replay to a cut |
| [Evicting old history](eviction.md) | A replicated floor, below which gateways bring from the archive what a shard lacks |
| [The uses of expired keys leave the nodes](packed-uses.md) | Lists in the volumes, and filters of 14 bits a use on the nodes |
| [Forcing and the archive](forcing-and-the-archive.md) | The node holds an order back until its replica has all of the present archive |
| [One history](one-history.md) | Claims in the archive, as names, decide which history may serve |
| [The archive's identity](archive-identity.md) | The map names one archive, and no node ships to another |
| [Which history a restore takes](choosing-a-history.md) | It asks, and a backup records its cluster |
| [Captured money](captured-money.md) | Only a captured total confirms a card payment |
| [Limits of the adapter](limits-of-the-adapter.md) | Why four limits of Stripe's adapter and of healing stay |
| [Which request a refund carries out](refund-labels.md) | Labels are sets, and the linked rows are worked out afresh |
| [A log entry's work](entry-work.md) | An allowance of rows, which puts off only large payments |
| [Exact imports](exact-imports.md) | Each cell is read by itself, and whatever has two readings is refused |
| [Two clocks](two-clocks.md) | Nodes remember the last agreed time, which decides between them |
| [The time daemon](time-daemon.md) | After a reboot, the kernel says whether the clocks can be believed |
| [Retries behind a balancer](retries-on-new-connections.md) | A retry takes a new connection |
| [The cost of 0.7.0](cost-of-0.7.0.md) | A warm median is several milliseconds longer, which the second sync explains |
| [Moving slots](moving-slots.md) | Copy claims first, and pause only for account homes |
| [Consensus library](consensus-library.md) | SOFAJRaft, until [our own core](own-consensus.md) replaced it |
| [A log for each shard](log-per-shard.md) | Kept; one fsync for each node cost more CPU |
| [Fewer packets](fewer-packets.md) | Heartbeats ride on entries, and a small leader sends at once only to a majority |
| [Coming back](coming-back.md) | The rules before [sure and unsure](sure-and-unsure.md); a new shard still starts on all its nodes |
| [Few logs, and the cost of applying](few-logs.md) | One shard on a small machine and three on 32 cores. Several shards beat one log with several loops |
| [What sets the p99 of the mix](tail-of-the-mix.md) | Fresh memory, and a leader that idles for each round trip. A busy one now overlaps two entries |
| [A store at 100,000 payments a second](busy-store.md) | Recent payments stay in memory, and merges are spread over time |
| [Stalls and work on a leader's loop](leaders-loop.md) | A worker keeps memory ready, and three shards stay the default |
| [One round trip for a step](one-round-trip.md) | A follower of three commits by itself, and questions travel with the log |
| [Benching](benching.md) | A silent voter stops counting in two committed steps, and an unsure one may then take its place |
| [Elections beside a live leader](false-alarms.md) | A longer wait gained a tenth under overload, but kept a stalling leader, so it was removed |
| [The kept log](kept-log.md) | A short absence does not end in a copy |
| [Reviewing old losses](reviewing-old-losses.md) | A shard that an older release forced ties its old results to their keys again, while it serves |
| [Mending after a forced quorum](mending.md) | Parts and homes tell each other what they remember |
| [Milestones](milestones.md) | A copy that missed a move or a forced quorum is declined, and not mended |
| [Checking an order](checking-an-order.md) | Every shard answers before a quorum is forced, and a tail that conflicts is cut |
| [Restarting a node](restarting.md) | Clients once it has caught up, and leadership once its code is compiled and it keeps pace |
| [Finding leaders](finding-leaders.md) | Ask the holders, and resend only to a new leader |
| [Placement](placement.md) | Small fixed cells across zones |
| [Storage engine](storage-engine.md) | Purpose-built, in place of RocksDB |
| [Commands or outcomes](replicating-outcomes.md) | Commands; outcomes would save a seventh of the CPU at most |
| [A payment's cost](payment-cost.md) | Many small cuts, and no second path for payments |
| [The baseline](baseline.md) | The first version's figures, which later ones are measured against |
| [Batching](batching.md) | The heuristics that [the loop](event-loop.md) replaced |
| [Garbage collector and compiler](collector.md) | G1, or on one core Serial with a small young generation; less inlining, unless `up` has eight cores for each node |
| [HTTP](http.md) | Netty and streaming JSON |
| [Overload](overload.md) | The rules that [admission](admission.md) replaced |
| [Backlog](backlog.md) | Contended debits share gathers and stop when abandoned; forced ones borrow without proof |
| [Large clusters](large-clusters.md) | The relays that [the grid](grid.md) replaced |
| [Healing](healing.md) | Overlapping windows of the processor's event list |
| [Settlement](settlement.md) | Matching reports in bounded memory |
| [Three verdicts](three-verdicts.md) | Why `reconcile` can say that it does not know, and how often it does |
| [Audit](audit.md) | Checking at the cost of new entries |
| [Backups](backup.md) | Every shard cut at one ledger time |
| [Java client](client.md) | Batching and retries; a second copy when a node is silent for 250 ms |
| [Bounding the Java client](client-bounds.md) | A budget for resends, and a limit on the threads of callbacks |
| [Generated clients](generated-clients.md) | An OpenAPI file that stock generators can use, with balances of any size |
| [TypeScript and Python](typescript-and-python.md) | Streams alone, a node for each address, and one set of scenarios for all clients |
| [Simulation](simulation.md) | Real ledger code over a modelled world, and what it missed |
| [Independent check](independent-check.md) | The promises, checked from outside under faults |
| [Design review](design-review.md) | What a reader found that the tests had not |
| [One loop for each core](event-loop.md) | Turns with stages, a budget of packets, and a simulated file system |
| [The figures of 0.3.0](figures-of-0.3.0.md) | One machine, with PostgreSQL and TigerBeetle |
| [The figures of 0.4.0](figures-of-0.4.0.md) | One machine, and three beside TigerBeetle |
| [The figures of 0.6.0](figures-of-0.6.0.md) | Every run on one machine, beside 0.5.0 and the first version |
| [The figures of 0.8.0](figures-of-0.8.0.md) | Every run beside 0.7.0 and TigerBeetle, and each goal |
| [The promises of 0.8.0](promises-of-0.8.0.md) | A model's record of clients under faults broke none |
| [0.6.0 against TigerBeetle](against-tigerbeetle.md) | Three machines of one core and of four, with the settings tried for each |
| [Other earlier figures](earlier-figures.md) | Overload, TLS, backups, the audit, growth and reconciling |
| [The code behind the figures](measured-commits.md) | Which commit each of these runs measured |
| [Large clusters in 0.3.0](large-clusters-of-0.3.0.md) | The relays' figures, up to 900 nodes |
| [Routing through a grid](grid.md) | One rule at every size; level with the relays, and 2.5 times our prototype |
| [Our own consensus](own-consensus.md) | A Raft core that the loop drives, since no library can express our quorums |
| [Sure and unsure](sure-and-unsure.md) | A replica that may have forgotten counts for no majority |
| [Solvency](solvency.md) | What a grant proves about debt, and what an expired hold holds |
| [A payment's totals](payment-totals.md) | A row for each refund and dispute, totals for each charge, and exceptions that follow the facts |
| [Parked notices](parked-notices.md) | One shard decides about each |
| [Stripe](stripe.md) | Follow the money that Stripe says it moved |
| [Stripe on full nodes](stripe-on-full-nodes.md) | Its signed events get more of a busy loop's turn |
| [Stripe's charges](charge-files.md) | Each one's file lies among its payment's rows, behind a small index |
| [Lowered disputes](whole-dispute-reports.md) | A report is a dispute's whole state, ordered by its balance transactions |
| [Stripe's objects](objects-describe-themselves.md) | Each is described only by itself, and events are told apart by id |
| [Old keys leave memory](sealed-keys.md) | Indexes are paged, and one page of a summary answers for all sealed runs |
| [Reused keys](reused-keys.md) | A key that has been used before names no payment, and what the search costs |
| [Lost ids](lost-ids.md) | An id that a restore lost finds its replacement through its key |
| [Snapshot totals](snapshot-totals.md) | Recounting stored balances while they change |
| [Checks that can fail](checks-that-can-fail.md) | Replicas compare their rows, and files are read afresh |
| [Revoking API keys](revoking-api-keys.md) | A short lease on the list, and restored keys that start off |
| [Unknown outcomes](unknown-outcomes.md) | What a caller may conclude from a "no" |
| [Admission](admission.md) | A request waits in order for room; only a lasting flood is refused early |
| [The store on the loop](store-on-the-loop.md) | Background work in steps, ribbon filters and sealed journal segments |
| [A flat shard](flat-shard.md) | Commands, accounts and postings in place |
| [The front half of a payment](front-half.md) | No futures on the common path, short answers, and streams |
| [Sharing packets](sharing-packets.md) | The client's streams of lines, in place of HTTP/2 |
| [The audit in place](audit-in-place.md) | Checking records without decoding them |
| [Warming up](warming-up.md) | A rehearsal on a throwaway cluster, and no ahead-of-time cache |
| [Rolling upgrades](rolling-upgrades.md) | One cluster version, and records that gain fields |
| [Serving nothing at version 4](ending-version-4.md) | Old rules are replayed, and decide nothing new |
| [Scenarios](scenarios.md) | Scripted accidents, since random faults missed 0.3.0's losses |
| [Simulating whole nodes](whole-node-simulation.md) | Production nodes on faulty machines, judged by the fault test's model |
| [Giving up data](giving-up-data.md) | When a node may force a quorum, discard damaged files or drop a voter |
| [Freeing a copy](freeing-a-copy.md) | A new copy is compared with one replica of another origin, and not with its leader |
| [Replicas' digests](replica-digests.md) | Stopping a replica that has diverged |
| [A commit is recorded before it is applied](recording-commits.md) | A second fsync, so that no acknowledged entry is dropped unnoticed |
| [A sole source checks its rows](a-sole-source.md) | What confirms an answer when all replicas are copies of one |
| [Each promise and its check](promises-and-checks.md) | What checks each promise, and a bug that it has caught |
| [One judge](one-judge.md) | One model for the fault test and both simulations, and the bugs that it catches |
| [A node with many cores](many-cores.md) | Separate loops for replicas and callers, a small young generation, and one shard for three machines |
| [Resident tables](resident-tables.md) | Accounts change in place, outside the heap |
| [What memory grows with](memory-bounds.md) | Each part and its bound, and half-hour runs under full load |
| [Short forms](short-forms.md) | Short records and rows, and flat notices and reads |
| [Requests where they lie](requests-in-place.md) | Heads and JSON are read in the bytes that arrived; epoll and BoringSSL gained nothing |
| [Cheap callers](cheap-callers.md) | What the benchmark, the client and the commands cost |
| [Bulk reads and `verify`](bulk-reads.md) | Read the journal in order, and give whole pages beside payments |
| [The path of the mix](path-of-the-mix.md) | A flat profile, nearly empty read frames, and streams that loaded the loops unevenly |
| [What callers cost](callers-cost.md) | Small cuts to HTTP and the generator, fewer streams, and the mix against 0.5.0 |
| [Pacing](pacing.md) | Links take turns for a node's packets, and a client sends to followers |
| [Large clusters of 0.4.0](large-clusters-of-0.4.0.md) | Its latencies, top rates and faults on 12 to 96 machines |
| [A short path](short-path.md) | Shards by demand, a gateway for each, and relays; what only separate machines can answer |
| [The peak on small machines](small-machines.md) | Pacing measured on 24 to 200 machines, against 0.5.0, and through a partition |
| [A slow leader on 24 machines](a-slow-leader.md) | The peak against 0.5.0 again, why a shard falls behind, and three rules for clients that were not kept |
| [A spare of each volume](spare-volumes.md) | A second copy in the same archive, from which the nodes mend old history |
| [Repair from the archive](repair-from-the-archive.md) | A damaged replica replaces its checkpoint, and keeps its log |
| [The limits together](limits-together.md) | Three stories that take every pair of the limits on requests |
| [Withheld time](withheld-time.md) | One rule that moves the lead off a machine that stalls or lags |
| [The largest cluster](largest-cluster.md) | 96 and 500 machines at the peak, at their top rates, and through a partition and power losses |
| [Slow leaders](slow-leaders.md) | When a leader moves off a machine |
| [Failures at the peak](hardships.md) | Early checkpoints, what does not speed up a cold start, and each hardship beside 0.5.0 |
| [The fault test on the way to 0.7.0](fault-runs-of-0.7.0.md) | Every run, and how much slower than 0.6.0 a backlog drains |
| [Cold backlogs](cold-backlogs.md) | Why the fault test drains a backlog slowly, and what does not help |
| [Cold starts](cold-starts.md) | Where a restarted node's seconds go, its capacity against 0.5.0, and the compilers' options |
| [Seeking windows](seeking-windows.md) | Crashes aimed at rare moments of a disk, and what 800,000 seeds found |
| [The time of resending](resending.md) | What waits for an operator after a loss, and why a lost refusal can still pay |
| [Histories that look the same](indistinguishable-histories.md) | Five wrong answers that no system can avoid, and the attempts to refute each |
| [Loosened tests](loosened-tests.md) | Which excuses in the fault tests are gone, and why the others are sound |
| [Removed fixes](removed-fixes.md) | Scripted tests find all 27 fixes to forced quorums when they are taken out, and the seeds 10 |
| [A payment's life](life-of-a-payment.md) | Where a payment's median goes, why loops on one machine rest less, and replicas 80 ms apart |
| [Pace by load](pace-by-load.md) | A loop's turns keep apart by how much it wants a core |
| [Power loss](power-loss.md) | Why a request waited 155 s after every node lost power |
| [What the fixes of 0.5.0 cost](cost-of-0.5.0.md) | A payment's CPU and latency beside 0.4.0 |
| [What the rules of version 6 cost](cost-of-0.6.0.md) | A payment's CPU and latency beside 0.5.0, below its peak and past it |
| [Seeds on the way to 0.5.0](seeds-of-0.5.0.md) | The large runs of each simulation, and what failed |
| [Seeds on the way to 0.6.0](seeds-of-0.6.0.md) | Forced quorums crossed with second losses, growth and wrong clocks, and what failed |
| [Seeds on the way to 0.7.0](seeds-of-0.7.0.md) | The runs since the archive holds claims, what they cost, and what failed |
| [Earlier data in 0.7.0](earlier-data-in-0.7.0.md) | The directories, backups and archive of each release, made and opened by the real programs |
| [A quicker CI](ci.md) | One build, and then the linters and four groups of tests side by side |
| [One layer before every store](store-layer.md) | A deadline, retries and one meaning for each error, and a trial of each bucket |
| [A spare of each chunk of log](spare-chunks.md) | A second copy in the same archive, a scrub with no cursor, and which copy is right if they differ |
| [Serving only versions 7 and 8](serving-versions-7-and-8.md) | Older versions are replayed but not served, so such a cluster stops once |
| [One fence](one-fence.md) | The same code claims the archive for a forced quorum and for a takeover |
| [The fault test on the way to 0.8.0](fault-runs-of-0.8.0.md) | Every run, and what failed |
| [Disputing a claim](disputing-a-claim.md) | How a claimant learns of nodes that served without uploading |
| [Moving a Stripe charge](moving-a-charge.md) | The old key's shard decides, and stale notices are refused by their generation |
| [Early Stripe events](early-stripe-events.md) | The notification that names a charge picks up its refunds and disputes |
| [A standing proof](a-standing-proof.md) | Sums of rows through each flush and merge spare a sole source the wait for its history |
| [Catching up](catching-up.md) | Old log on disk, and copies that resume |
| [Regions](regions.md) | One replica in each of three, led from the first that is up |
| [Who may do what, and who did](access.md) | Scopes, actors, a log of administration, and chain heads |
| [Sharing the cluster between API keys](fair-keys.md) | A key's batches give way while another writes |
| [Leaving a processor that has become slow](slower-processors.md) | A second, quick measure beside the median of 15 s |
| [Cheaper account rows](account-rows.md) | Rows change where they were found, and the audit notes each once a round |
| [Cheaper claims and uses](cheaper-keys.md) | Flags for uses and a shared filter gained too little, and were taken out |
| [The fewest hops](fewest-hops.md) | A call goes straight to its leader while both ends have room for packets |
| [One fsync](one-fsync.md) | Answering once a majority and one more have the entry cuts the median by a fifth. Small nodes do not use it |
| [Moving in](moving-in.md) | The ledger is built offline, and the nodes start at the cut-over |
| [Where the time goes](where-the-time-goes.md) | On 24 small machines, packets and fsyncs fill the cores, and slow gateway nodes set the tail |
| [Where a replica's time goes](where-a-replica-spends.md) | Nine loops limit three shards, and run queues limit six |
| [Where callers' time goes](where-callers-time-goes.md) | The profile through the client is flat, and single requests pay for their sockets |
| [Roles by speed](roles-by-speed.md) | The lead and the gateway node go to the faster machines. Taking out waits did not move the tail |
| [HTTP/2](http2.md) | Stock clients need no pool, and share packets |
| [Recovering in order](recovering-in-order.md) | Where a recovery's seconds go, why calls starved, and the client's backlog |
| [Serving during a restore](serving-during-a-restore.md) | Old history could arrive behind the payments. It was withdrawn |
| [A quicker forced quorum](a-quicker-forced-quorum.md) | The survivor keeps its loaded state |
| [Payout terms](payout-terms.md) | A delay and a rolling reserve, from one row for each day |
| [Kubernetes](kubernetes.md) | An image, a chart, and secrets that rotate |
| [Clean stops](clean-stops.md) | Why a pod that stopped cleanly cannot always count as restarted |
| [Whose a node is](belonging.md) | The cluster's id is proved and compared, and a ledger is founded once |
| [Three answers from an archive](three-answers.md) | "Cannot tell" lets no history serve |
| [Stripe's events in any order](stripe-in-any-order.md) | All that is known of a charge takes one commit |
| [One date and one version](one-date-and-one-version.md) | A request is judged at one of each, and `finalize` is a barrier |
| [The cost of 0.9.0](cost-of-0.9.0.md) | What the second fsync costs again |
| [A checksum for each row](a-checksum-for-each-row.md) | What a sole source checks as it reads, and what that costs |
| [Replacing a voter](replacing-a-voter.md) | One joint step, and no step that gives a zone a majority |
| [Landmarks](landmarks.md) | A follower that was far behind counts again only after an entry that it can be checked by |
| [The collapse](the-collapse.md) | Why reads starved payments after a full stop, and how wide reads now queue |
| [Bulkheads](bulkheads.md) | A write takes room on its shards before its first step, and the oldest goes first |
| [Starting and returning](starting-and-returning.md) | Accounts load behind the payments, and a cold node relays nothing |
| [132 small machines](many-machines.md) | A loss of all power, a zone's return and a growth, beside each goal |
| [The calm tail](calm-tail.md) | A link writes as its answers come. Loaded hops put 20 ms out of reach |
| [A pool on small nodes](a-pool-on-small-nodes.md) | No wait was worth taking out, and the low rates are those of cold code |
| [Fixed costs](fixed-costs.md) | A shard costs about a core from 200 payments a second on |
| [Faster growth](faster-growth.md) | No source waits for another, and waiting notices are copied before the pause |
| [Ending a joint forced quorum](ending-a-joint-force.md) | A survivor fetches only as much as the shards that have obeyed can go on with |
| [One holder of a charge](one-holder-of-a-charge.md) | A charge confirms at most one payment, whatever names it |
| [HTTP in the seeds](http-in-the-seeds.md) | Admission, revocation, gentle stops, midnight and `finalize` are simulated |
| [Events on full disks](events-on-full-disks.md) | Each ordinary event, at one and at ten million accounts |
| [Weakened promises](weakened-promises.md) | Which were restored, and why the others stay |
