# No node started where `/tmp` was mounted `noexec`

**Found by** a review of 0.3.0. The systemd unit avoided it, and the manual had a caveat.

**How it showed.** `up` and `reach node` stopped with `UnsatisfiedLinkError: failed to load the required native library`.

**Cause.** The libraries for TLS, zstd and Snappy unpack themselves to the temporary folder.

**Fix.** The launcher gives the JVM a folder in the user's cache if `/tmp` is `noexec` and no other was named. It does so through `JAVA_TOOL_OPTIONS`, so that the nodes that `up` starts get it too. Always using the node's own folder would break machines where that is `noexec` and `/tmp` is not, and would not help `load`.

**Cost.** On such a machine each JVM prints one more line as it starts.

**Test.** `NoexecIT`, which needs root.
