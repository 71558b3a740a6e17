# Sharing the cluster between API keys

## The problem

Beside another key's flood of batches, a polite key's median rose 20 to 60 times. Keys already took turns to start, so the wait was not in the line. [Admission](admission.md) lets each loop have
300 ms of work under way, and every later stage serves in order: the gateway's frames, the peers' sockets, the leader's queue, the entries in flight and the replies. A flood of 48 batches of 1,000 at
160,000 payments a second waits 300 ms, by Little's law, and so does whatever is behind it. That holds on other nodes too, since they share the leader. We did not time the stages apart.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Each of two keys gets half of the room | The queue is still 150 ms, and a key on another node is not seen at all |
| The leader takes frames fairly by actor, and bounds its entries | It would cost the flood less. But a frame mixes keys, and on one-core nodes the sockets and the gateway's own loop are queues too. Each would need priorities |
| A fixed small room while another key writes | No number suits both one core and 32, or both 1 ms and 40 ms of distance |
| **The flood's window is steered by its own latency, while any node serves another key** | Chosen. It does not matter where the queue is |

Each node reports its keys' writes to a holder of shard 0 four times a second, which names the keys that must give way. A loop then starts such a key's items a few at a time, and aims at 2.5 times their latency with nothing
in the way. To learn that base, all loops drop to 16 items for about 130 ms in every 4 s, together. A small request from a key with little under way also needs no room, since a few started batches can fill that.

**Only batches give way.** Short queues make small entries, which costs about half of the capacity of one-core nodes. If streams gave way too, a back office that wrote five times a second would push a checkout at its peak into overload,
and nothing tells that peak from a flood. So a flood of single calls still needs the operator's `max_in_flight`.

## Wrong guesses

- **That an item's latency could be had from Little's law,** with no clock for each item. A round in which the queue drains then looks quicker than any item was. The base came out too low, the polite median was only 1.4 times its quiet value,
  and the flood fell to a fifth of its rate at times. Each item is now timed.
- **That a fixed step of 4 items would keep the loops even.** Their bases differ by a fifth or so, and in the model the loop with the highest took nearly everything. The step is now 2.5 times the window's square root.
- **That any small request could skip the room.** A lone key could then exceed it, which four tests showed. Other keys must hold most of what is under way.

## Results

`tools/drills/hardship.sh other-key` ran on three one-core nodes, with 1,000 single payments a second beside 48 batches of 1,000 in flight. Other work kept the machine's load at 20 to 100, so **only large differences count**, and
no quiet machine has confirmed them. The first four columns alternated. The last is an earlier run in a calmer minute. Every answer and final balance was right.

| | 0.7.0 | Now | 0.7.0 | Now | Now |
|---|---|---|---|---|---|
| Quiet median, ms | 7.2 | 11.5 | 9.8 | 8.5 | 4.4 |
| Beside the flood | 278 | 21.2 | 271 | 14.8 | 12.8 |
| With the flood on other nodes | 282 | 28.3 | 273 | 13.1 | 11.4 |
| The flood in those two, thousands a second | 145; 132 | 53; 81 | 165; 151 | 54; 78 | 75; 84 |
| A lone flood | 198 | 158 | 153 | 156 | 160 |
| Two floods together | 210 | 159 | 149 | 139 | 161 |

So the median rises 1.5 to 2.9 times, where it rose 28 to 39 times. The flood keeps a third to a half of its rate, and some of its batches then wait 2 s and get 429. With `max_in_flight` at 256, one run gave 10.5 ms beside a flood of
73,000. A small loss for a lone key cannot be ruled out from these runs. The window and the skipping of the room were not measured apart.

## Floods of single calls: still a trade

A flood through the Java client waits in the same queues as one of batches. We tried fixed rooms for writes, to see what a shorter queue would cost. `FLOOD='--client --in-flight 48000' hardship.sh other-key` ran once for each row,
on a machine that was busy with other work, so these are leads.

| Room of each loop | The polite key's median, quiet and beside the flood | The flood, a second |
|---|---|---|
| 300 ms of work, as now | 4.5 and 54 ms | 135,000 |
| 2 MB | 3.6 and 26 ms | 102,000 |
| 0.5 MB | 3.5 and 17 ms | 71,000 |

The median follows the size of the entries, and so does the capacity. Even half of the capacity does not buy the goal of four times. A backlog after an outage looks the same to a node, and needs all of it, so nothing was changed.
