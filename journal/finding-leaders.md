# Finding leaders, and sending a frame again

## Problem

Any node takes any request, so every gateway must reach every shard's leader, and must find the next one well within the
second that a client may wait. A paused leader gives no sign: its sockets stay open.

## Options

| option | why not |
|---|---|
| Send a frame again when its reply is late | An overloaded leader is late too, and would get each frame several times. |
| Follow the hint in a "not leader" reply | A paused leader gives none, and during an election followers point at the dead node. |
| Poll the shard's other replicas | To add under 10 ms, 1,000 nodes would send each surviving replica 100,000 messages a second. |
| **Ask the other replicas to answer as soon as they lead** | Chosen. The question is held for 250 ms, so it costs 4 messages a second from each node, and the answer leaves as the election ends. |

Only the last was built; the others were rejected on this reasoning. The question is asked at once when a node refuses or
its connection breaks, and after 100 ms of silence otherwise (longer in a [large cluster](large-clusters.md#what-failed)). A frame is sent again only to a node that has said it leads.

TCP backs off during a partition, and could stay silent long after it heals. So a connection with four unanswered pings is
replaced.

## What failed

- **A first request was told that it was a replay.** I assumed that frames, being idempotent, could be resent unseen. The
  money was right, but a frame that the old leader had committed came back from the new one marked as replayed: 230
  requests in the first leader kill at 25,000 payments/s. A caller that ships goods only on a first answer would not ship.
  Three fixes were weighed. Clearing the flag on any resent frame could call a true replay a first answer, which is the
  worse mistake. A nonce under each key costs disk for 65 billion keys. So frames carry an id, and each replica remembers in
  memory which calls of recent frames came first. A replica that restarts in between forgets, and says "replayed".
  So does the rare call that the frame's first copy could not decide and its second did. Crediting that to the node's next
  try could give two first answers, and skipping the second copy would let unreplicated memory decide what is applied. Both
  cases stay, and the promises say what the header means.
