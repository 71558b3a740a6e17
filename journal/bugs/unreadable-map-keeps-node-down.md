# One unreadable sector in the saved map kept a node down

**Found by** an independent tester, a model.

**How it showed.** Reads of `data/map` gave an I/O error, and every start of the node ended with it, though its replicas were sound.

**Cause.** `Maps.load` passed over a map with wrong bytes, and not one that could not be read. `OriginFile` had the same catch.

**Fix.** Both treat an unreadable file as a damaged one. Doing so in `SealedFile` for every file was rejected, since an error that passes should not cost a
replica its lineage or its checkpoint.

**Test.** `SavedMapTest.aNodeStartsFromItsFirstMapIfTheSavedOneCannotBeRead`. The origin's file has no test of its own.

**Cost.** None.
