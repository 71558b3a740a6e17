# A second authority hid the expiry of the one in use

**Found by** a tester, a model.

**How it showed.** OpenSSL refused a node whose authority had expired, while the metric gave a year and `status` exited with 0.

**Cause.** The expiry took the latest date in `ca.pem`, whoever had signed the node. It also took the earliest in the node's chain, so a needless link that had expired was a false alarm.

**Fix.** The JDK's path builder is asked at each certificate's last moment, and the latest at which it finds a chain is the expiry. It ignores an anchor's dates, so it gets only the anchors that are valid then.
An intermediate in `ca.pem` would hide its root in the same way, so it is an anchor only if no root there ends a chain.

**Tests.** `CertificateExpiryTest`. Seven of its thirteen cases failed before.
