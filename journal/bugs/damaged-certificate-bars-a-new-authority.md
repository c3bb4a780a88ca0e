# A damaged certificate barred a new authority

**Found by** an independent test of 0.8.0's fixes, one of which had caused it. No release had it.

**How it showed.** `configure --new-authority` failed on the first node's empty `node.pem`.

**Cause.** It read the lifetime for the new certificates from that file.

**Fix.** It takes the first that can be read. With none, certificates get the default lifetime.

**Cost.** None.

**Test.** `PodFolderTest.aNewAuthorityReplacesADamagedCertificate`.
