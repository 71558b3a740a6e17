# A title with a date in a spreadsheet's usual form was refused

**Found by** a tester, a model.

**How it showed.** `account import` and `reconcile` refused a file under `Opening balances as of 31-Jan-27`, and did not say which text they had failed to understand.

**Cause.** A title must be understood whole, and `Heading` knew four forms of a date.

**Fix.** It knows days, months and years in either order with the usual separators, ordinals, weekdays and times. A weekday or a time counts only beside a day, since `sat` or `1:10`
could be a unit. The refusal quotes the title.

**Test.** `HeadingTest`.
