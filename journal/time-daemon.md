# Asking the time daemon

**Problem.** After all machines have rebooted, only their dates tell how long the stop was. Dates that were days ahead [moved ledger time for good](bugs/start-follows-wrong-clocks.md).
Dates that were behind could hide a hold's expiry, so [captures waited for an operator](bugs/captures-wait-for-an-operator-after-a-reboot.md) even when they were right.

## Options

| Option | Outcome |
|---|---|
| Follow a leap of one day at most, and not of seven | Tried. `clocksThatAreDaysAheadAtAStartDoNotMoveLedgerTime` passed. Its twin, a real stop of six days, then dated the first payment 518,401 s early. That needs no wrong clock, so it is the worse bug |
| Believe the clocks once they have run for ten minutes | Not built. A machine with no hardware clock and no daemon stays behind for good, and would capture late |
| The archive's date | Not built. A directory has the same machine's, and a bucket's has only whole seconds |
| **Ask the kernel whether a daemon has synchronised the clock** | Chosen. The manual already demands such a daemon, and its time comes from outside the cluster |

`adjtimex` gives the time and a bound on its error, which is 16 s until a daemon sets a better one. Two rules use it.

- **A node waits at its start** if its clock was synchronised when it last ran, is not now, and has moved on by over an hour (`SynchronisedStart`). It gives up after ten minutes, since the daemon's servers may have lost power too.
  Until then it is a dead node to its peers, so no rule of theirs changes.
- **A leader ends the wait for an operator** if ledger time is at most a second behind the latest that the time can be, and at most a minute ahead (`ClockCheck`). Those are the operator's own bounds.
  One daemon with a wrong source passes only a time that most clocks have too.

## What no rule can do without a daemon

Take a stop of six days with right clocks, and a reboot at once with clocks six days ahead. The disks, the dates, the monotonic clocks and all messages are the same.
So a rule dates the first payment alike in both, or refuses it in both until someone outside speaks. The first is wrong in one history, and the second breaks the promise that a shard recovers by itself.
A capture has [the same pair](indistinguishable-histories.md#a-stop-during-which-the-clocks-go-back). There we refuse, since only earlier holds wait.

## Cost, and what was not tested

If the daemon's servers stay out of reach, an outage of over an hour lasts ten minutes longer. If the daemon steps the clocks ahead after the nodes have started, captures wait for the ten minutes for which that jump is doubted.
The test machine has no daemon, so none has been met. The tests give the kernel's answers.
