# A backup hung if a node fell silent within an answer

**Found by** an independent tester, a model.

**How it showed.** A node was cut off halfway through a part of a file. The backup still waited after 150 s, and its lock kept every later one out.

**Cause.** The timeout of the JDK's `HttpRequest` ends when the headers arrive. A node that joins made the same call.

**Fix.** Both use `HttpClients.send`, whose deadline covers the whole answer.

**Test.** `CutClientTest`.

**Cost.** A part that takes over 10 s is asked for again, with 10 s more each time. With 16 parts under way, that wastes some of a link below 4 Mbit/s.
