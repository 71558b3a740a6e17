# A restore replayed its shards one after another

**Found by** `payledger chaos --evict --seed 10000731905`, on ten cores.

**How it showed.** The last step's `restore` had not ended after the 90 s that the test allows. It was using one core.

**Cause.** Nodes that fetch their own shards do several at a time, but the command did them in turn when it fetched for them. The nine shards had 650 MB to read, most of it log.

**Fix.** The command does as many at a time as a node would: one for each core, and for each 256 MB of its heap. The same archive then took 28 s, where its pace before would have taken about 135.

**Test.** `SideBySideTest` needs two shards to be under way together. It calls a new method, so it was not run on the old code.

**Cost.** A restore takes more cores and memory while it runs.
