# A cluster in three zones, which outlasts the loss of one. See docs/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: reach
resources: [../common, a, b, c]
