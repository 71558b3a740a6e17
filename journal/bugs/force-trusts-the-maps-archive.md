# A forced quorum trusted the map to name the archive

**How it showed.** An archive was set while the survivor was down, and the operator's map had missed it too. `force-quorum` exited with 0, and lost payments that the archive held.

**Cause.** The command took the archive from the map unless it was told otherwise. A first archive has no former one to hold a note, so nothing could show that the map was old. In the same way, one `--prefer` spoke for every shard of an order, though the command had asked about only one.

**Fix.** The command needs `--archive LOCATION` or `--archive none`, and a node declines an order that names neither. `--prefer` takes one shard.

**What went with it.** A named archive used to be read without the note that led to it, so the node did not know since when it was in use, or which came before it. Every order now takes that path, so the note counts whenever the map leads to the named archive.

**Tests.** `ShippingTest.anOrderMustNameAFirstArchive…` and `StatedTermsTest`. The simulated operator names the archive with every order.

**Cost.** Scripts must add the option. An operator who wrongly says `none` still loses what only the archive held.
