# On Kubernetes, all three copies could be in one zone

**How it showed.** By reading: the manifests made each pod a failure domain, and the scheduler was free to put any three in one zone.

**Cause.** A node's domain is fixed in the list of hosts, before any pod is scheduled. The pods of one StatefulSet share a template, so none can be pinned by itself.

**Fix.** `deploy/kubernetes/zones` builds the same three StatefulSets once for each zone, pins them there, and lists the zone as their domain. Each zone names its own image, because sets roll independently, and three at once would stop most voters. The manifests for one zone build to the same bytes as before.

**Options that lost.** A topology spread constraint evens out the pods, but does not tell Reach which share a zone. Reading the zone at start would need the API server, and the first placement is computed before any pod runs.

**Test.** `KubernetesIT` builds the manifests with `kustomize`, compares each pod's zone with its domain, and ends a zone with its volumes. The zones' manifests have not been through an API server.
