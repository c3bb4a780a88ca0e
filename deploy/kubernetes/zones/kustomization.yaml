# A cluster in three zones, which outlasts the loss of one. See docs/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: reach
resources: [../common, a, b, c]
patches:
  # A zone's pods are replaced together, by deleting them. One by one, each would first have to read
  # all its data back.
  - target: {kind: StatefulSet}
    patch: |
      - op: add
        path: /spec/updateStrategy
        value: {type: OnDelete}
