# A test of allocation failed on two cores

**Found by** a developer, a model, in a run of the suite on two cores. It came with [the lasting rows for keys](fact-goes-to-reused-key.md).

**How it showed.** A payment allocated 133 bytes, where the test allows 100. It passed on 32 cores.

**Cause.** Writing a key's row made two small objects, which only the optimizing compiler removed. On two cores that compiler had not got there in time.

**Fix.** The row is written with no new object.

**Test.** `AccountTest.theCommonCallsAllocateLittleMoreThanTheirReplies`, unchanged. With `-Dtest.jit=-XX:TieredStopAtLevel=1` it fails every time without the fix.

**Cost.** None.
