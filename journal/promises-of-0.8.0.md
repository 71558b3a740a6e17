# The promises of 0.8.0, checked

A tester, a model that wrote none of the code, checked requests and answers against the brief and the manual while real nodes failed.
**It found no broken promise.** No node logged "broken invariant".

Each run was made once, on three nodes, mostly at about 100 mixed operations a second. The last commit is 043de624.

| Commit | Faults | Writes |
|---|---|---|
| d0b00fa0 | Overlapping kills, pauses, cuts, empty disks, growth; a restore | 12,000 |
| d0b00fa0 | Upgrade from a loaded 0.7.0 under overlapping faults | 12,000 |
| d0b00fa0 | Each region killed, cut off, and wiped | 14,000 |
| d0b00fa0 | All nodes killed, then a takeover | 6,000 |
| d0b00fa0 | Payout terms under eight kinds of fault | 600 |
| 1e4f52de | One fault at a time, and growth | 10,000 |
| 1e4f52de | One fsync, with four losses of all power | 7,000 |
| 1e4f52de | Two forced quorums, and old disks | 9,000 |
| 1e4f52de | HTTP/2 over TLS, with faults and revocations | 9,000 |
| 1e4f52de | An early restore from a failing source | 54,000 |
| 1e4f52de | Four imports, with faults at the cut-over | Over 4,000 each |
| 043de624 | A forced quorum that loses writes | 4,000 |
| 043de624 | Distant regions, one killed, through the Java client | 4,000 |
| 043de624 | The upgrade, five losses of all power, a restore | 11,000 |

| Promise | Check | Result |
|---|---|---|
| Nothing is lost or applied twice | Every acknowledged write against the feed | Held |
| A key has one result and one body | Racing retries, and a final replay | Held |
| Zero sums, no overdraft, no false 402 | Every record, snapshot and refusal | Held |
| Reads are current, and pages complete | 87,000 reads | Held |
| Notifications only move forward | 36,000 against a model | Held |
| Faults only delay | Every write got a final answer | Held |
| Holds end once, and on time | 5,700 holds | Held, with flags |
| A region can be lost | Writes through the others | Waits of up to 0.5 s, or 1.3 s when distant |
| A restore loses at most 10 s | Feeds compared, and requests resent | 3.5 s lost; old nodes refused |
| Early restores, upgrades, HTTP/2 and one fsync keep the promises | The same checker | Held. With 40 ms fsyncs, the median write took 61 ms |
| An import keeps balances and keys | All balances, and sampled keys | Held |
| Scopes, actors and the administrative log | 17,000 answers, the feed and the log | Held |
| Payout terms | 114 comparisons with a model | Held |

## The flags

The checker raised three, and was not changed.

- **30 holds ended late.** It allows a second for a hold's end to reach the feed, and these took up to 1.55 s. A leader writes
  those records once a second, so any delay adds to that. The runs' cores were 56 to 89% busy. The promise concerns reads, which
  do not wait for that record. Of 6,040 reads aimed just after an expiry, none showed a hold beyond 0.22 s, except after a full stop, as documented.
  With no writes, 400 holds showed for up to 0.97 s, so that promise has no slack.
- **An `up_to` payout left 60 cents.** Two reported refunds ran beside it, which the checker does not count as debits. It moved more than was available when it began.
- **An account ended blocked,** since the load resent a block that the forced quorum had lost after later unblocks.

## Again on the released code

Another model repeated five runs at e9190d09, with 47,000 writes: mixed faults with growth and a restore, the upgrade, the loss of each region, and forced quorums, also during growth. Nothing was lost or wrong.
Four holds' ends were flagged as above. Two of six restores to a chosen time were refused, apparently within the documented gap after a forced quorum.

## Not checked

This left out Stripe, healing, reconciliation, expiry of keys, eviction, S3, damaged files, wrong clocks, five replicas, added nodes,
Kubernetes, the other clients, speed and scale. A loss of power was a kill that looked like a reboot, and lost no cached writes.
