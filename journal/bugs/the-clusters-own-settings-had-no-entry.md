# The cluster's own settings had no entry

The fault harness found, in a rolling upgrade, that the spec went from 1 to 2 with no entry in the history. The leader had activated it for the new solver, and only settings that served a client's request were recorded.
Those that the cluster makes by itself now go the same way, under the name `(cluster)`.
