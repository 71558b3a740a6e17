# A key that was refused late was forgotten early, and then paid

**Found by** a developer, a model, while checking whether a promise of 0.5.0 could be made again: a key lasts its
retention after its result.

**How it showed.** A payment's key was claimed while its payer's shard was out of reach. Its retry 31 days later was
refused for good with `idempotency_key_expired`, so the caller would pay under a new key. One day later the first key was
new, and a stray retry of it paid as well.

**Cause.** The refusal was stored under the time of the lapsed claim, so it kept only what was left of that claim's life.
Every other result comes within a day of its claim, which the two spare days cover.

**Fix.** From cluster version 7, the refusal is stored under its own time.

**Test.** `KeysTest.aKeyIsKeptForItsRetentionAfterALateResult` failed for refusals after 20 and 31 days.
