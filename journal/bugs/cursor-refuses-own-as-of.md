# A later page was refused if it gave its list's own `as_of` as `to`

**Found by** a tester of recent fixes, a model. No release had it.

**How it showed.** A program left `to` out of a statement's first page, and gave the answer's `as_of` with the later ones. Release 0.4.0 paged to the end, and the new code answered 400.

**Cause.** [The check of a cursor's list](cursor-of-another-list.md) compared the words of the two queries, and not the ranges that they meant.

**Fix.** A later page may give the list's `as_of`, or any later time if the first page ran up to the present. A `from` of the epoch is the same as none. Balances already compared their slots and their `as_of`, and exceptions have no range.

**Test.** `ListingsTest.aLaterPageMayNameItsRangeInOtherWords`.
