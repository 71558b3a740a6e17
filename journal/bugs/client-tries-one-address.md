# The Java client used only the first address of a name

- **Found by** a reviewer of 0.5.0, a model.
- **How it showed.** One name had all three nodes' addresses, and the first node was down. `payledger pay` failed with "cannot connect" while two nodes served.
- **Cause.** A retry changed the URL and never the address, and the JDK's HTTP client always takes a name's first.
- **Fix.** Streams take the addresses in turn, and requests go on to the next address after no answer or a 5xx. We first thought of putting the address in the URL, but that
  changes the `Host` header and the name that the certificate must have. So such a request is made on the socket code that streams already had.
- **Test.** The two scenarios of `ClientScenariosTest` that have addresses, and `DuplexTest`. The first of them failed before the fix.
- **Cost.** A request to another address than the first has a connection and a thread of its own, so the first is tried again after a minute. If it is still silent, the requests that meet it
  lose one attempt's time. Calls on streams, which are nearly all of a busy client's, pay neither cost.
