# The kept orders of the names took disk that the names needed

**Found by** an independent test of the fix that keeps names across a restart. No release had it.

**How it showed.** A gateway with 1.5M names and 1 MiB free wrote their orders, and then had no room for the names. It stayed unready, also after a restart.
And cutting a hard link of the kept names, which `cp -al` had made, ended the gateway.

**Causes.** Only the copy of the names minded the disk's room. A kept file was mapped although it had another name.

**Fix.** No order is written into the disk's reserve, and all are deleted once that is in use. A file with two names is passed over.

**Cost.** Such a gateway sorts its names again at its next start.

**Tests.** `KeptNamesTest.theOrdersGoTooAndAreNotWrittenIntoTheReserve` and `aCopyThatHasAnotherNameIsNotMapped`.
