# Lists newest first, and amounts in exceptions

A trial as a marketplace's support desk found that the console's statement began at an account's first entry, and that exceptions gave bare minor units.

## Newest first

| Option | Outcome |
|---|---|
| Read the whole range and reverse it in the client | Its cost grows with the account's history |
| Read ever longer windows of time, oldest first | It needs no new query, but a window's size says nothing of its rows |
| **Walk back from a mark** | Chosen. Each entry already points to the one before, so a page costs one seek, at most 32 records that are passed over, and its own rows |

These costs are counted from the code, not timed. A node of 0.5.0 does not know the query, so it waits for `finalize`. The cursor carries its direction, and the other order refuses it.

## Amounts in exceptions

An exception's text is its identity, so rewording it would list every closed one again. The console therefore finds the amounts by the words around them, and takes the currency from the text or from the payment.
Where there is neither, it says "minor units". A refund's id that itself reads like "for 12, " is formatted too, so the exact text stays in the cell's tooltip. Fields for the amounts in the API would be sounder, but the stored exceptions have none.
