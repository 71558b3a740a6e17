# A takeover wrote no fence to an archive with one damaged object

**Found by** an independent tester (a model).

**How it showed.** One bit of `origin` flipped. A backup was restored with `--take-over --old-cluster-is-gone`, which exited with 0 and did not mention the archive. The old nodes returned, and one balance was spent on both clusters.

**Cause.** `TakeOver` read the origin, the notes of moves and the earlier fences in one `try`, and dropped the archive if any failed. The nodes need none of them. The option then discarded the list of reasons.
A damaged earlier fence also made the new fence's contents fail, and a damaged note of one former archive hid the others.

**Fix.** An archive is fenced if its folder is there. Each object is read by itself, and each fault refuses the takeover or, with the option, is printed. A fence's contents cannot fail. Former archives are now
watched as well as fenced, and each that was not is named.

**Tests.** `TakeOverTest.anArchiveWithADamagedObjectIsFencedAndTheObjectIsNamed` and `anUploadToAFormerArchiveDeclinesIt`, and `RestorePurposeTest.anArchiveWhoseOriginIsDamagedIsNamedAndFencedOnTheOperatorsWord`. All failed first.

**Cost.** Three surveys of each former archive. One that hangs costs 10 s.
