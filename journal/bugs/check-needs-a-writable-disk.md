# `check` failed on a disk that was mounted read-only

**Found by** an independent test of the operator's tools.

**How it showed.** It exited with 1, as for damage, and checked nothing. A failing disk is often remounted so.

**Cause.** It opened the folder's lock for writing.

**Fix.** It takes a shared lock, which needs only reading, and still keeps a node out. There is no cost.

**Test.** `FolderLockTest`.
