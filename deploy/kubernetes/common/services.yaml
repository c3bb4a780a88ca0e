# Gives each pod its lasting name.
apiVersion: v1
kind: Service
metadata: {name: nodes}
spec:
  clusterIP: None
  # A node is ready only once it has found the others.
  publishNotReadyAddresses: true
  selector: {app: reach}
  ports:
    - {name: https, port: 7400}
    - {name: calls, port: 7401}
    - {name: raft, port: 7402}
---
# For clients.
apiVersion: v1
kind: Service
metadata: {name: api}
spec:
  selector: {app: reach, set: gateway}
  ports:
    - {name: https, port: 7400}
