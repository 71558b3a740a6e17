# A node started with a key that was not its certificate's

**Found by** an independent tester, a model.

**How it showed.** The node started, though no handshake with it could succeed.

**Cause.** Neither Netty nor the JDK compares the two when they are loaded.

**Fix.** `PemKeys` does, at a node's start and whenever a command takes `--certificates`.

**Test.** `AuthorityTest.aNodeDoesNotStartWithAKeyThatIsNotItsCertificates`, and
`InitCommandTest.takesTheUsersCertificatesAndWritesNothingIfOneIsMissing`.

**Cost.** One signature at each start.
