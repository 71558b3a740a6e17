# `init` through a symbolic link and `..` misplaces its nodes

**Found by** the tester of the latest fixes, a model. It is open, and 0.4.0 has it too.

**How it showed.** `init --dir link/../y` exited 0, and left two nodes' directories in a hidden draft elsewhere.

**Cause.** `NodeDirectory` shortens its path as text, while `ClusterDirectory` and `Draft` let the system resolve theirs.

**Fix and test.** None yet.
