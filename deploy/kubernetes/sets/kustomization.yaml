# The StatefulSets of one zone.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [catalog.yaml, store.yaml, gateway.yaml]
