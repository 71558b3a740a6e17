# The import waited or failed without a useful word

**Found by** an independent tester (a model), on real processes.

**How it showed.** A file stayed rejected as in the future after its time had passed. A file in gzip or UTF-16 was only called invalid JSON. A full disk gave no path. `up` was silent while its nodes awaited the import. The manual promised a replay for the key of a refused request, which gets 422.

**Cause.** A rejection lasted until the file changed. The store's writers did not name their files. An `answered` record has no body, so no retry can be shown to be the same request.

**Fix.** Such a rejection lapses, both encodings are named, and the writers name their files. `up` says what it waits for, and does not time out meanwhile. For `answered` keys the manual was corrected, since giving the old refusal to any body would be a wrong answer.

**Test.** `BadExportTest.aFileFromTheFutureIsTakenOnceItsTimeHasCome` and `aFileThatIsCompressedOrInUtf16IsNamedAsSuch`. The path of a full disk and the message of `up` have none.

**Cost.** None.
