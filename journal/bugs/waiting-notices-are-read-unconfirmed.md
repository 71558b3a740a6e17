# Waiting notices moved to another shard on the leader's word alone

**Found by** a model that read the code. It was not shown on real processes.

**How it showed.** A leader whose copy of a waiting refund was damaged would have handed it to the payment's shard. All replicas there would have agreed on the wrong amount.

**Cause.** The query for a key's waiting notices was not among those whose answers a follower confirms. It was never stale, since a majority confirms the leader for every read.

**Fix.** It is among them.

**Test.** `ComparedQueriesTest`.

**Cost.** A follower reads each page that is handed over.
