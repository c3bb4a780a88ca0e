# The cache clashed with other options of the JVM

**Found by** an independent test of assumptions about the platform.

- After `reach prepare`, a node with `-Xshare:off` did not start. The launcher now leaves the cache out beside any option that bars it, whether that is in `jvm.options` or the environment. `up` goes by the launcher's pattern for each node.
- `prepare` ignored the temporary folder in `REACH_JAVA_OPTIONS`, and so failed where `/tmp` is `noexec`. It now passes on the properties.

**Test.** `LauncherIT.aNodeUsesThePreparedCacheAndStartsWithoutOneThatIsStaleOrDamaged`.
