# `account import` exited with 0 and most rows unsent

**Found by** an independent tester, a model.

**How it showed.** A job wrote the file again in place while it was being sent. The summary said `unfinished 90000`.

**Cause.** The file is opened again for sending, and nothing compared that reading with the checked one.

**Fix.** The check keeps a checksum for every 500 accounts. A batch is sent only if it matches, and the file must end where it did. Otherwise the import exits with 3. A private copy would need gigabytes of temporary space for sixty million rows, and a file's size and time can stay the same through an edit.

**Tests.** `ImportSendingTest.aFileThatChangesAfterItsCheckStopsTheImport`.

**Cost.** A checksum of each row, twice.
