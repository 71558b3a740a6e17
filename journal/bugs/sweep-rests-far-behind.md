# A sweep rested though it was far behind

`LateEventsTest` timed out once on a busy machine. Its clock leapt 400 hours while a sweep was in the middle of a round. The sweep had reached the time that was due when the round began, so it
took itself to have caught up, and rested for hours from the new time. A paused node could do the same. The events were found a rest later.

A pass that ends a round over 15 minutes behind now goes on at once (`aSweepDoesNotRestIfHoursHavePassedDuringItsRound`).
