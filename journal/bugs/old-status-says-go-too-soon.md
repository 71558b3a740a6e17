# In an upgrade from 0.4.0, `status` said to go on before the restarted node had caught up

**Found by** the tester of the operator's tools, a model.

**How it showed.** A script followed the manual, and stopped the next node while the first counted for no majority. The shard had no leader for some seconds.

**Cause.** The node that answers makes the list of problems, and one of 0.4.0 [names none](healthy-while-copying.md) for a node that is catching up.

**Fix.** The command adds that problem to the answer of such a node. `GET /v1/status` on a node of 0.4.0, and 0.4.0's command, stay as they are, so the manual says to use the new command.

**Test.** `StatusCommandTest`.

**Cost.** None.
