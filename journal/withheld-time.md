# Handing over by withheld time

This rule was taken out of 0.6.0, since the leader moved once a starvation of all machines was over. It is back in 0.7.0, with [that bug](bugs/slow-leader-keeps-the-lead.md) mended.

## The problem

A leader that ran a tenth of the time was judged only after [four half-seconds](slow-leaders.md#a-machine-that-keeps-stopping). One that lost two thirds of its core in turns of 3 ms [seldom looked stalled at all](a-slow-leader.md), and held calls for 13 to 20 s.
Its timers were only a little late, and the CPU time that was taken off covered that.

## Options

Only the chosen rule was timed.

| Signal | Outcome |
|---|---|
| The leader's backlog | Every leader has one under overload, so leadership would circle |
| The share of the core that others take | It says nothing of whether this node wanted it |
| The loop's wait in the kernel's queue | Its own compilers cause that too, and a stopped or throttled process is in no queue |
| **The time for which the loop wanted a core, less what the process got of it** | Chosen. It is zero on a machine that is only busy |

The loop wants a core while it runs, waits in the queue or waits for the host, or else for as long as a random timer is late. Whatever is withheld beyond a fifth of the time is added up, and a sum of 120 ms does harm.
So the worse the machine, the sooner it is left, and no window has to suit both faults. A sample counts for 100 ms at most, so one long pause never fills the sum.

A neighbour must still be four times better, by its stalls for each unit of work, which does not depend on its role. A node that is denied half of its time also cuts its streams. It used to answer their backlog first, at a tenth of its speed.

## What went wrong on the way

- **Three machines that were starved together handed over** in the simulation, since the leader's sum filled while its neighbours still reported their last calm second. A node now reports the present spell from a quarter of the sum, and asks its neighbours anew at half.
- Asking only once the sum was full cost a stopped node one more turn of 100 ms: it knew after 303 ms, and its heir led after 444.
- Memories that end at different moments would make such machines look apart afterwards. So a node tells of its stalls for 2 s longer than it acts on them.

## Results

`AFTER=4 WARM_UP=32 tools/drills/hardship.sh` ran on the benchmark machine, with four drills side by side, alternating with the commit before. The leaders' drills checked every answer and final balance, and all were right.

| Drill | Measure | Before | After |
|---|---|---|---|
| `lagging-leader` | Worst second's p99, ms | 3,358 / 3,588 / 2,179, when the load ended | 522 / 452 / 704 |
| | Seconds with a p99 over 500 ms | 11 / 12 / 9, and never named | 1 / 0 / 2 |
| `slow-leader` | Worst second's p99, ms | 1,302 / 2,113 / 1,523 | 843 / 1,163 / 1,028 |
| | Seconds with a p99 over 500 ms | 2 / 3 / 3 | 2 / 2 / 2 |
| `client-flood` | Elections, with the first | 4 / 2 / 1 | 2 / 2 / 2 |

**The goal of 500 ms is still missed.** Three stalls take 300 ms to see, and the node often needs another turn to hand over and cut its streams.
In one traced run at 20,000 a second, the calls that were sent again then joined queues of 8,000 to 13,000 at each other node, and waited about 450 ms more. Sending them ahead of newer calls is untried.
One run on cores that other work shared reached 1,687 ms.

The host's steal was tested only from a file, since we could not make a host take a core. A processor that is simply slower withholds nothing, and is still left to the median of 15 s.
