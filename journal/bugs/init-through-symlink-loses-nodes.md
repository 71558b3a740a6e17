# `init` through a symbolic link and `..` misplaced its nodes

**Found by** the tester of the latest fixes, a model. 0.4.0 has it too.

**How it showed.** `init --dir link/../y` exited 0, and left two nodes' directories in a hidden draft elsewhere.

**Cause.** `NodeDirectory` shortened its path as text, while `ClusterDirectory` and `Draft` let the system resolve theirs.

**The same mistake elsewhere.** The fixer, a model, found it in the writing of configuration files, in `--output`, and in the launcher's search for its jars.
A path such as `missing/../used` also looked absent while it was checked, and named the user's directory once `missing` had been made. By reading, `up --temporary` would have taken that for its own, and deleted it.

**Fix.** A node's path follows a link wherever `..` leaves one (`Disk.locate`). Other links stay in it, since the name of the node's witness depends on the path. The other places shorten nothing.
Every command refuses a path in which `..` leaves what is not a directory. Paths in configuration files were already left to the system.

**Test.** `PathsTest`, which also covers a relative `--dir`, and `LauncherTest.theLauncherFindsItsJarsThroughALinkInALinkedDirectory`.

**Cost.** A node that was started as `--dir link/../node-0`, to mean the directory beside the link, needs its plain path.
