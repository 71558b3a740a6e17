# A damaged upload of an import went into the first checkpoint

**Found by** an independent tester (a model), on real processes.

**How it showed.** A bit flipped in a file of the import after the nodes had copied it. `finish` exited with 0 and `status` was clean, but no time could be restored.

**Cause.** A checkpoint shares any file of the right size, and reads it back only once a week. An import's files can be days old by then, and there is no earlier checkpoint to fall back on.

**Fix.** In an imported cluster, a checkpoint reads back each file that it finds in the archive and that the checkpoint before it did not list, and replaces a bad one. Reading everything back in `finish` was weighed. It would lengthen the outage by the size of the ledger.

**Test.** `CutOverTest.theFirstCheckpointReplacesAnUploadThatWasDamagedAfterItWasCopied`.

**Cost.** The first checkpoint reads the whole import back, so the archive can restore it later than before. Every checkpoint reads one more small object.
