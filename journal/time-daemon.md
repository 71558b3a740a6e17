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

## No unconfirmed leap

Version 0.8.0 takes the refusal above for every write, and deletes the wait at a start, which gave up after ten minutes and needed a daemon.
Across a stop, a shard follows at most ten minutes beyond what a monotonic clock saw. Beyond that it keeps its own time, and refuses orders, new accounts and notices. The one-day limit failed because it went on paying with old dates.

| Question | Choice |
|---|---|
| What remembers the wait? | The register of the unchecked stop, so a second restart or a new leader lets no leap through. Limiting every entry instead would also have stopped writes after a jump that running nodes have seen last |
| A monotonic clock saw the stop, and the dates say far more | The same refusal. The machines may have been suspended, so neither date is sure |
| What ends it? | Clocks that are put right, another shard's confirmed time, `advance-time`, or a daemon that agrees with most clocks to a minute. Time moves before the register is emptied, so no write falls between |
| `payledger up` | It moves ledger time when it reopens a cluster. It leaves the stricter check of earlier holds to a person, since comparing a clock with itself proves nothing |

Replays of paid keys wait too, which keeps the rule to one check before any key is claimed. The daemon's part was tested only with given answers.
