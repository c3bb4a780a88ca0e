# Adding a pod undid `--reissue-days`

**Found by.** An independent test of routine operations, on 0.7.0.

**How it showed.** After `--reissue-days 365`, a run of `configure` that added a pod gave every pod a certificate of 20 years.

**Cause.** The pods' certificate is issued at every run, and nothing remembered the lifetime.

**Fix.** New certificates last as long as the oldest node's was made to. That needs no new file, so it holds for folders of 0.7.0. An added machine and `--new-authority` had the same mistake.

**Test.** `PodFolderTest.laterCertificatesLastAsLongAsTheReissuedOnes`.

**Cost.** None.
