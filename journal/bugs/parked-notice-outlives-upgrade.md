# A refund that version 4 had parked went to a later payment

A key paid and expired. Version 4 then parked a refund that named it, since it knew nothing of the first use. After the upgrade
the key was used again, within the notice's day, and the new payment took the refund.

A notice was checked for an ended use only when it arrived, so the wait for the backfill did not reach one that had already come.
The key's first claim now makes the same check if notices wait, and lists them as `unmatched`. While a backfill may still bring
the use, that claim gets 503. A notice that arrived at version 6 has left its finding, so there is no second search.

`BackfillTest.aRefundThatVersion4ParkedUnderAnExpiredKeyGoesToNoLaterPayment` shows it.
