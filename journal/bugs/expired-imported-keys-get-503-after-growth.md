# After an import and a growth, expired keys got 503

**Found by** an independent tester (a model), on real processes.

**How it showed.** 53 of 120 keys that were last used 40 to 400 days before the import got "the key is at the end of its
retention" once their slots had moved. That would have lasted until 31 days after the cut-over.

**Cause.** From its second move on, a target took the import's horizon for one that had passed reservations which were
still in their retention. No stopwatch has seen the imported history pass, so that horizon looked seconds old.

**Fix.** From cluster version 9, a target notes nothing if the source has itself forgotten as much. Counting the
imported time, as `KeyReuse` does, would also have ended the waits that 0.8.0 has begun. But a horizon that was held at
version 5 can look like an import's, and there a key could then pay again.

**Test.** `MovedKeysTest.aKeyThatAnImportForgotIsNewOnceItHasMoved`.

**Cost.** Slots that moved under 0.8.0 keep their wait until it ends by itself.
