# Pruning hid another history of the same term

**How it showed.** Disks went back, both histories held one election, and an outage of the archive outlasted the nodes' log. If the chunk in which that term began had gone, the shard served on without the archived payments.

**Cause.** [The comparison](compacted-leader-ignores-archive.md) read the term's first entry from that chunk.

**Fix.** From cluster version 8, each chunk's head has the term, index and hash of the first entry of its last entry's term. The leader takes it from its log or its checkpoint's list of terms.
A list that began after a repair from the archive may begin in the middle of a term, so neither side uses a list's first item, unless that is the log's first entry. Otherwise one history could look like two.

**Tests.** `RolledBackDisksTest.itDoesSoThoughTheTermsAgreeAndTheChunkInWhichThatTermBeganIsGone`, which was an expected failure. Its forged chunk now names another first entry, as a second election would.
`disksThatWentBackAreNoticedAfterALongOutageAndTheOperatorChooses` has the same case with no forgery, and `aShardWithOneHistoryServesOnThoughThatChunkIsGone` is the control.

**Cost.** About 15 bytes and one call to the replica's loop for each chunk.

**What is left.** Nothing is compared if the archive's last chunk is from before version 8 and its term's first chunk has gone, or if the replica does not know how that term began, as after a repair from the archive or 1,000 further elections.
