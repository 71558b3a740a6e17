# HAProxy's health checks failed over HTTP/2

A tester, a model, put HAProxy with `option httpchk GET /health` before nodes, and let it choose HTTP/2. Every check got 400, so HAProxy took all nodes for dead.
A configuration with `check-alpn h2,http/1.1` had worked with 0.7.0, which never chose HTTP/2.

Such a check has no `:authority`. It was passed on as HTTP/1.1 with no `Host`, which the parser refuses. It now gets an empty one (`Http2Test.aRequestNeedsNoAuthority`).
