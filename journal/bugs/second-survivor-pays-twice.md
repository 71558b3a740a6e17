# Keys paid twice after a shard was forced again, on another survivor

**Found by** the tester of operations, a model.

**How it showed.** A survivor that lacked 60 payments was forced, and they were sent again. Then its copies were lost, and an older copy that had the first payments was forced. `verify` called right payments
second ones, and sending the 60 again paid 23 of them twice.

**Cause.** A forced shard executes no claim from before its loss, so the first resending renewed those that were on other shards. A result is filed under its claim's time, and nothing led the renewed claims back to the results that returned.

**Fix.** The mending goes through all of the shard's results, and gives each to its key's owner if that has no claim, or one with no result (`StrayResults`). Keys that have expired are left alone. The shard executes nothing meanwhile.
At version 4, which has no such command, it lists the matter and waits for `finalize`. The walk is skipped only on evidence that there was no rival (`Rivals`).

**What failed.** At first the walk was made only if a rival's fence was seen, and it passed over keys with no claim. A tester of that fix, a model, made keys pay twice in four ways: the other shard was added after the rival's mending, had
lost its fence, had lost the claim, or ran 0.4.0 and showed no fences.

**Tests.** `RivalSurvivorTest`, and the stories of `ForcedQuorumTest.aRivalOfAnEarlierSurvivorMayBeForced`. A leader of 0.4.0 was tried only on real processes.

**Cost.** A mending looks up every retained key that the shard has paid, whenever another shard has ever been forced too, or slots moved in the lost time. The shard is out of service for that long.

**What is left.** If the payer moved before the request was sent again, the second payment is on another shard, and survives (`RivalSurvivorTest.whatWasMadeAgainOnAnotherShardPaysOnce`, expected to fail). No mending can help: both were
committed and acknowledged, and others may rest on either. Cutting the survivor's log at the first would lose all that it acknowledged afterwards. Declining the order would leave only a backup, which loses every shard's later payments, to spare
payments that can be reversed. So the mending lists each pair as a `contradiction` (`itIsListedAtLeast`). The tester showed it on real processes, with 35 of 60 keys. By the code an opening balance can be paid twice in the same way, and that is not listed.

**Declining such a rival was tried.** A trial in the scripted story compared the copy's results with those of the other shards before the order. It found the key that had paid twice, and nothing before the retry, so the evidence can be had. What follows from declining is the trouble:

- The first survivor is lost by then, so the copy is the shard's last. The evidence stays until the keys expire, and each new order would be declined too.
- Meanwhile no snapshot can be taken, and so no backup. In the trial a second shard that was then forced did not mend either, since a mending needs every shard.
- Only an earlier backup is left. That loses acknowledged payments of sound shards, to spare a pair that is listed and can be reversed. With no backup the shard is lost whole.

Dropping just the entries that came back does not work either. They were committed, so the copy has applied them, and a store cannot go back. Its later entries were acknowledged too, and may rest on them. An option that overrides the refusal would
be given every time, and leave the bug. So the trial was taken out.
