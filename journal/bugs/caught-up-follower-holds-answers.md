# A follower that was listed as caught up held every answer

**Symptom.** When a leader paused just after its follower had restarted, the first answer took up to 3.6 s.

**Wrong guess.** We suspected that the cold follower was elected. In our run the warm one led within 0.4 s, and still gave no answer until 1.9 s.

**Cause.** Each answer needs a second replica's word, and the only one left was the cold follower. It counted as caught up with 2 s of log still to apply. It also began to take callers then, and `can-stop` trusted it.

**Fix.** A follower counts once it is within 0.3 s, or has been within 2 s for 10 s (`BacklogTest`). So it is listed, and listens, some seconds later. A leader that pauses before then still costs that follower's backlog, since
the alternative is an answer that no other replica has confirmed.

**Result.** With `tools/drills/hardship.sh cold-follower` at 20,000 payments a second, on a crowded machine, the first answer took 1.6 s with 0.7.0 and 1.9 s just before the fix. It now took 0.4 and 0.3 s. Two one-core nodes, one of them cold, still
carry that load slowly: the p99 was under 500 ms again after 6 s, where it took 8 and 9.
