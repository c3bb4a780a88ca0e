apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../../sets]
nameSuffix: -b
labels:
  - {pairs: {zone: b}, includeSelectors: true}
# ../hosts.txt has a line for each pod.
replicas:
  - {name: catalog, count: 2}
  - {name: store, count: 2}
  - {name: gateway, count: 1}
images:
  # Name the image that you built from deploy/Dockerfile. Upgrade one zone at a time.
  - {name: reach, newName: reach, newTag: latest}
patches:
  # Name the zone as `kubectl get nodes -L topology.kubernetes.io/zone` does.
  - target: {kind: StatefulSet}
    patch: |
      - op: add
        path: /spec/template/spec/nodeSelector
        value: {topology.kubernetes.io/zone: zone-b}
