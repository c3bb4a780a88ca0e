# `forget` in a pod forgot the node, and then failed

**Found by.** An independent test of routine operations, on 0.7.0.

**How it showed.** `forget NAME --dir /etc/reach` exited with 1 and `Read-only file system`.

**Cause.** It took the pods' Secret for a cluster's folder, since both have a blueprint, and tried to change its list of nodes.

**Fix.** It leaves a Secret alone.

**Test.** `PodFolderTest.forgetWritesNothingIntoTheSecret`.

**Cost.** None.
