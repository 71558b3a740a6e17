# Keys paid twice after a shard was forced again, on another survivor

**Found by** the tester of operations, a model.

**How it showed.** A survivor that lacked 60 payments was forced, and they were sent again. Then its copies were lost, and an older copy that had the first payments was forced. `verify` called right payments
second ones, and sending the 60 again paid 23 of them twice.

**Cause.** A forced shard executes no claim from before its loss, so the first resending renewed those that were on other shards. A result is filed under its claim's time, and nothing led the renewed claims back to the results that returned.

**Fix.** The mending reads every shard's fences. One for this shard that it does not have itself is a rival's, and says where the two histories may have parted. The shard then goes through its own results from one window before that, and
gives each to its key's owner if the claim there has none (`StrayResults`). It executes nothing meanwhile. At version 4, which has no such command, it lists the matter and waits for `finalize`.

**Tests.** `RivalSurvivorTest`, and the stories of `ForcedQuorumTest.aRivalOfAnEarlierSurvivorMayBeForced`.

**Cost.** Each mending asks every shard once more. After a rival, it also looks up the key of every result since a day before the first loss, and so does each further mending while the rival's fences are kept.

**What is left.** If the payer moved before the request was sent again, the second payment is on another shard, and survives (`RivalSurvivorTest.whatWasMadeAgainOnAnotherShardPaysOnce`, expected to fail). No mending can help: both were
committed and acknowledged, and others may rest on either. Cutting the survivor's log at the first would lose all that it acknowledged afterwards. Declining the order would leave only a backup, which loses every shard's later payments, to spare
a payment that `verify` names and that can be reversed. A leader of 0.4.0 shows no fences, so a rival is also missed if every other shard has such a leader.
