# Two seeds that the judges got wrong

Both failed in the simulation of losses at 4d0b018b, and the product was right in both. Added prints of each replica's log and of the archive's extent showed that.

**Seed 93000000046 seemed to lose an acknowledged transfer.** Nodes 0 and 4 were cut off from node 3, and committed the transfer as entry 10 at 0.49 s. Both were then destroyed,
no archive was set yet, and node 3 was forced with nine entries. That loss is the stated price of a forced quorum. The judge dates the first entry that a survivor lacks by when
a leader applied it, but it watched only replicas whose phase was `LEADING`. Node 0 was handing over, which shows as `FOLLOWING`, so the judge dated entry 10 at 0.92 s.
It now watches a leader until it stops being one.

**Seed 93000000308 seemed to ask for `--prefer` needlessly.** The replica's last committed entry lay in a chunk whose copies were both damaged, so the request was right.
Twelve milliseconds after that answer, the seed damaged the chunk's head too. The archive then seemed to end before the replica, and the judge looked only after that.
It now accepts the request if it was right at the last look before the answer or at the first one after it.
