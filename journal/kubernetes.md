# Kubernetes

Each node had a folder of its own, with its name, certificate and heap. The pods of a StatefulSet share one template, so none of those could be mounted. Only the chosen design was built.

| option | against |
|---|---|
| A StatefulSet and a Secret for each node | Nothing would roll them in order. |
| An init container that assembles a node's folder | The layout would be written a second time, in shell. |
| One Secret with every pod's key | It is full at under a thousand pods, and every pod reads all the keys anyway. |
| **One flat folder, with the blueprint and a wildcard certificate** | Pods share a key. Every node was already trusted fully. |

The list of hosts stays the one description of a cluster, so adding pods is adding lines. A pod's host name lasts, so a new address needs nothing from the catalog. The JDK and gRPC each cache addresses for 30 s by default, so pods set both to 1 s. The roll was not timed without that.

`KubernetesIT` reads the manifests themselves. It replaces a pod of every set at once, as Kubernetes does, and loads a pair while they start.
The manifests were also applied once to kube-apiserver 1.34.3 with etcd, by `kubectl apply -k --validate=strict --warnings-as-errors`, in a namespace with the `restricted` standard. No kubelet ran, and no image was built.
