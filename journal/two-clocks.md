# Two clocks

**Problem.** Three clocks outvote a wrong one. Once a node had been dead for 30 s, two were left. Log entries then took the earlier one, and everything else the node's own. Testers showed four bugs on real processes:
[an expired token that was admitted](bugs/wrong-clock-admits-expired-token.md), [healing that stopped](bugs/slow-clock-stops-healing.md), [backdated payments](bugs/one-slow-clock-backdates-payments.md) and
[barred captures](bugs/slow-clock-bars-every-capture.md).

| Option | Result |
|---|---|
| Answer 503 whenever two clocks differ | Exact, but a wrong clock that had been harmless for weeks would turn the next crash into an outage. Not built. |
| Count in ledger time the lapse that a replica saw | It needs a new rule in the log, so it waits for `finalize`, and mends only the third bug. Not built. |
| Keep the dead node's last reading for ever | That node may have been the wrong one, and a node that restarts has no reading. Not built. |
| Remember the last agreed time on the monotonic clock | Chosen. It changes only which date a leader proposes. |

**The rule** is in `TieBreak`. Of two clocks that are over a second apart, the first of these decides:

1. The memories of the two nodes, if those that exist agree. Pings carry them, and a node that has none takes the outcome, so restarts in turn lose nothing. They only choose between the two clocks, so their drift never enters the ledger.
2. Ledger time. A clock that is behind it is the wrong one, unless both are.
3. A jump of the earlier clock to the later one, which is an operator's correction and need not wait its ten minutes.
4. The earlier clock, if each node remembers its own and they have drifted at most a minute apart. At first it also won with no memories, which [was a guess](bugs/slightly-slow-clock-wins.md).

Otherwise there is no time, and requests get 503 while `status` names the clocks. The check of an API key names them too, where a tester, a model, found it speaking of revocations. A request that passes that check is told only that its shard has no leader that answers. A clock that is behind by less than a stop looks exactly like a shorter stop with the other clock ahead. Machines with no hardware clock start just so.

**A wrong guess.** The first version also refused for a forced quorum. Then four of about 200 seeds of losses stalled (71000059, 71000172, 71000177 and 71000234), since the order waited for a clock. An order may go by one clock alone,
so it gains nothing by refusing two. Until its shard has all its replicas again, it takes the earlier one in that last case.
