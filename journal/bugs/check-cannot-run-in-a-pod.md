# `check` could not read a pod's volumes

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** `reach check /etc/reach` said that this is not a node's folder.

**Cause.** It needed a `node.json`, and a pod takes its settings from its name.

**Fix.** It takes `--pod` and `--volumes`, as `node` does.

**Cost.** None.

**Test.** `PodFolderTest.checkReadsAPodsVolumes`.
