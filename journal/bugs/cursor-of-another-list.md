# A list took the cursor of another, and answered wrongly

**Found by** a tester, a model, as a lead.

**How it showed.** With a cursor of another range or partition, a list gave a page of that other one. With one of the open exceptions, the closed ones skipped rows, and so did a statement with a cursor of its account's payments.

**Cause.** A cursor held its place and not its query, and a query's own parameters were not read once it had a cursor.

**Fix.** A cursor says which list, range and status it belongs to, and its slots are compared with the partition. Any other gets 400. A later page may still leave out its range or its partition.

**Tests.** `ListingsTest.aCursorIsRefusedByAnotherListOfItsAccountAndByAnotherRange`, and the three after it. A real node of 0.4.0 took the new cursors, and the new release took its cursors.

**Cost.** A cursor is up to about 30 characters longer. A caller who changes `to` from page to page now gets 400, unless [the list is the same](cursor-refuses-own-as-of.md). The cursors of 0.4.0 say nothing of their query, and are taken as before.
