# What a cluster has once, however many zones it spans.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [services.yaml, budgets.yaml]
