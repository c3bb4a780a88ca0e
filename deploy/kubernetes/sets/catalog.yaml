apiVersion: apps/v1
kind: StatefulSet
metadata: {name: catalog}
spec:
  # hosts.txt has a line for each.
  replicas: 5
  serviceName: nodes
  # No pod is ready before most voters run, so none may wait for the one before it.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: reach, set: catalog}
  template:
    metadata:
      labels: {app: reach, set: catalog}
    spec:
      # So that the loss of a machine takes one of these at most.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: reach, set: catalog}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 45
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: reach
          image: reach
          args: [node, /etc/reach, --pod, $(POD_NAME), --volumes, /var/lib/reach]
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: https, containerPort: 7400}
            - {name: calls, containerPort: 7401}
            - {name: raft, containerPort: 7402}
          resources:
            requests: {cpu: "1"}
            # The heap is a share of this.
            limits: {memory: 4Gi}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 450
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: settings, mountPath: /etc/reach, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            - {name: data, mountPath: /var/lib/reach/data}
            - {name: members, mountPath: /var/lib/reach/members}
      volumes:
        - name: settings
          secret: {secretName: reach, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 20Gi}}}
    # By this a voter notices that its data volume has come back empty or old.
    - metadata: {name: members}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}
