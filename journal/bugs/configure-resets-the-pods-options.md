# `configure` reset the pods' JVM options

**Found by** reading the code.

**How it showed.** An edit of `pods/SET.options` was gone after the next `configure`, such as one that renews the certificate. `--java-option` cannot change after the first.

**Cause.** The pods' folder was written anew as a whole, while other nodes keep their `jvm.options`.

**Fix.** Only a missing file of options is written. Delete one to get the defaults again.

**Test.** `PodFolderTest.editedOptionsOutlastTheNextConfigure`.
