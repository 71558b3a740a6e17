# Exact imports

**Problem.** An account's definition never changes, so a misread file cannot be put right. Testers found seven more misreads in 0.6.0, after four in earlier releases. Most came from a guess: which columns look like
amounts, which mark a column uses, which characters are decoration. Each earlier fix had refined a guess.

**Options.**

| Option | Result |
|---|---|
| Refine the guesses again | It fixes the reported files only. Taking a column's mark only for the reading as thousands still turns `12.500` into 12,500 beside one mistyped `1,50`. |
| Accept only strict CSV in minor units | Exact, but it refuses most of what spreadsheets save. |
| An option for the decimal mark | Exact for a file with one convention, but the reported files mixed two. |
| Read each cell by itself, and refuse what has two readings | Chosen. |

**The rule.** Another row can take a reading away from a cell, and never gives it one. A comma-separated file has two conventions that programs keep to: full rows, and decimal points. Without the first, `900,500` could
never be a balance and a limit, and without the second, Stripe's `1.250` dinars could not be read. A row that needs one is refused if any row of the file breaks it. That row may come last, so the check reads a bad file twice, and
reports in the second reading.

**What it costs.** Of 131 variants of two sample files, as people and spreadsheets save them, none was misread. Three ordinary ones were refused with the cause: two with an extra column, and one whose last cell was empty with no line end.
A currency with three decimals in a file with semicolons must be written with four, or with none.
