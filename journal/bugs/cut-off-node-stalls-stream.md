# A node that was cut off answered a stream at four calls a second

**Found by** a tester, a model.

**How it showed.** After 20 s, over 900 of a stream's 1,000 calls had no answer, while single requests to that node got 503 within 3 s.

**Cause.** Each call waited for a search for its API key, and the next was parsed only after that. Waiting for room had the same fault: 32 calls were refused, and the next began its own two seconds.

**Fix.** A connection remembers when its bytes arrived, and a stream is read up to 4 MB ahead. A wait for room counts from the arrival. A search that cannot tell refuses all that had arrived by then,
and a stream's calls for 5 s more, unless the key is confirmed meanwhile. Failing every search at once was not chosen, since a single request just after a heal should wait and succeed.

**Tests.** `QueuedCallsTest`.
