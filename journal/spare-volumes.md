# A spare of each volume

**The problem.** History that has left the nodes cannot be recomputed, and [one bad object destroyed some](bugs/evicted-history-has-one-copy.md).

| Option | Result |
|---|---|
| Refuse to evict unless the bucket is versioned | Not built. It does nothing for a directory or for rot, and a version must still be put back by hand |
| A second location | Not built. It alone would survive the loss of the bucket, but it is a new setting with its own moves and outages. A backup elsewhere already gives that |
| One parity piece for each volume | Not built. It would add a few percent, but needs a new format, and a volume of one piece gains nothing over a copy |
| **A whole copy in a folder beside the first** | Chosen. It needs no new format, since the code that copies a volume between archives does it. 0.6.0 ignores the folder |

The first trial made spares only in the hourly search. A lost piece came back, but new history had one copy for up to an hour. So eviction and a move now write the spare first, and the search only makes up for
spares that are bad or that a restored cluster lacks, one volume a second.

**What failed.** In a trial that deleted every object under `ledger-`, as a rule of expiry would, nothing came back. No layout within one store can help there: the loss takes all that the nodes could read.
`ArchiveRepairTest.aPieceComesBackThoughItsSpareIsLostToo` is expected to fail.

[Copies use spares too](bugs/spares-are-not-used-by-copies.md). [The log got spares later](spare-chunks.md).
