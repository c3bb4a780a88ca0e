# A cluster in one zone. For three, use zones/. See docs/kubernetes.md.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: reach
resources: [common, sets]
images:
  # Name the image that you built from deploy/Dockerfile.
  - {name: reach, newName: reach, newTag: latest}
