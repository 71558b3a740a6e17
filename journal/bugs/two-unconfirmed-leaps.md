# Two ways in which wrong clocks still took ledger time days ahead

A tester, a model, found both on real processes. No payment was lost or doubled, but every later record bore a wrong date.

**Two of three nodes rebooted one at a time, with clocks three days ahead.** The shard never stopped, so the rule for stops did not apply, and neither node had seen its
own clock jump, so nothing was doubted. A leader now ends the stopwatch's run when its date leaps over ten minutes beyond the last entry's date and doubt. The next entry then
follows a stop, and the existing rule holds writes until the clocks are checked. Applying that limit to every leap was simpler, but would have stopped payments after each
correction of running clocks. Keeping the doubt in the shard's state would have needed a new row. A second tester then found that one running
clock's jump made a doubt which excused two such starts, so only a doubt that has lasted nine minutes counts.

**`cluster advance-time` compared the operator's clock with one node's,** and then ended the wait of every shard. A cell whose clocks were ahead followed them at its next entry.
The command now sets the time, and confirms nothing while any shard still refuses writes for its date.
