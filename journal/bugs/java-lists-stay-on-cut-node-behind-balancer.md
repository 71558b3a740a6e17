# Behind a TCP load balancer, Java's lists stayed with a cut-off node

**Found by** an independent tester, a model.

**How it showed.** The feed and lists failed until their deadlines, while new connections were served.

**Cause.** The JDK's client keeps a connection that has answered 503, and gave it to each retry.

**Fix.** For a minute after an answer of 500 or more, each plain request to that URL has a connection of its own, as those to a name's other addresses
already had. The JDK's client has no way to drop one connection.

**Test.** `NetworkScenariosTest.aClientBehindABalancerLeavesANodeThatIsCutOff`.

**Cost.** A handshake for each plain request in that minute. Requests through the JVM's forward proxy keep the JDK's connections.
