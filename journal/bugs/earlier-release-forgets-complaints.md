# A node of 0.4.0 made a charge's file forget its newer exceptions

**Found by** the tester of the fixes to money, a model, by reading.

**How it showed.** During an upgrade, one node listed the `excess` of a failed charge, and a node of 0.4.0 took that charge's next event. The exception then stayed open after the money had come back.

**Cause.** That release takes every exception in the file that it would not list itself for settled, and drops the fields that it does not know.

**Fix.** All that is new in the file is kept in one entry that 0.4.0 takes for a refund that has moved nothing, and so keeps (`Margin`).

**Test.** None is left, since 0.6.0 never runs beside 0.4.0.

**Cost.** That part is a third larger. If a node of 0.4.0 takes the event that settles an exception, it is withdrawn when healing or another event next brings a newer node to the charge.

**What did not work.** A second register for each charge would double the reads of every event for good.
