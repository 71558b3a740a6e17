# A node did not exit when a paused 0.3.0 woke

The manual says that a new node exits if an earlier release turns up before the cluster has reached version 6. A reviewer, a model, paused the real 0.3.0, started a new node, and woke the old one.
The new node ran on for the 85 s that it was given. It served nothing, and both releases later replayed every key.

Release 0.3.0 answers no ping, and shows itself only in its handshake, which the node tried once at its start. It now asks every second until it knows the cluster's version.
`EarlierReleasesTest.aNodeExitsWhenRelease030TurnsUpAfterItsStart` failed before that.
