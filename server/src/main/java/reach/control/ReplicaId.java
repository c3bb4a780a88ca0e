package reach.control;

/// One node's replica of one group.
record ReplicaId(String node, int group) {}
