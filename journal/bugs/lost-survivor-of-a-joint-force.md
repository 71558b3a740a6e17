# A joint forced quorum could not end once a survivor was lost, or its lost nodes had returned

**Found by** seeds 93000003440, 93001000634 and 93001001166 of the losses, and by a reviewer, a model.

**How it showed.** Shards were forced together during a move of slots, and one obeyed. Another's survivor died first. Every other copy of that shard was then declined, or its lost nodes elected a leader and the forced shard answered 503. Only a restore was left.

**Cause.** No copy but that survivor had the force request's id. The others, and the archive, had a move that the forced shard lacked, and nothing kept them from going on with it.

**Fix.** A replica [must fit the shards that counted on its shard](../ending-a-joint-force.md), before an election and when it fetches the archive.

**Test.** `PartedSurvivorsTest`. Of the seeds, only the second still reached the fault when the fix was made, and it then passed.

**Cost.** See that page.
