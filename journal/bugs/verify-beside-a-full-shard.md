# `verify` gave up when a shard was full

**Symptom.** Beside a flat-out load, `verify` read everything for 45 s, and then exited with 3: "shard 1 has too much waiting". Release 0.7.0 has the same code.

**Cause.** A full shard refuses a call at once, and five places in a verification asked only once. They read a shard's forced quorums, its mending, its slots, its clock, and the other side of a sub-account's rights.

**Fix.** All five now repeat a call that found no room, every 100 ms for up to 30 s (`VerificationTest.aVerificationGoesOnWhereverAFullShardRefusesIt`). The comparison of rows already repeated its steps, for 10 s.
A call to a silent shard is not repeated, since it has waited for its deadline already. The continuous audit still skips such a question, and leaves it to the scrub.
