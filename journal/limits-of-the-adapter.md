# The limits of Stripe's adapter and of healing that stay

Each of these has a test that is expected to fail. A developer, a model, looked for a fix of each by reading. None of these
options was built, so the table holds arguments and no results.

| Limit | Option | Why not |
|---|---|---|
| Thin events miss a dispute's win if it opens again | Infer the win from a whole reinstatement between two withdrawals | A dispute that was prevented and opened again has the same transactions, and a win is final. Only the full event tells |
| A return and a success in one second stay listed | Order them by `previous_attributes` | A success and then a return give the same two events, and there the money is back. Listing is the safe side |
| A charge's file forgets a waiting refund beyond 500 | Answer 503, so that Stripe sends it again | A debit can outlast Stripe's three days of retries, and Stripe disables an endpoint that keeps refusing |
| Healing lists a false gap beyond 100,000 dropped events | Ask the ledger whether it has the fact | The event names only a key that has expired, and a refund's id in the ledger's own format may be another payment's too. A wrong match would hide a true gap |
| | Keep a count and a sum of hashes for each hour in place of the events | Sweeps cut their windows differently, and the list need not date its events. It would need aligned windows, and so more requests |
