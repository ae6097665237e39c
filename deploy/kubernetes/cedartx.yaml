# Three nodes with TLS, in the namespace cedartx. See docs/containers.md.
apiVersion: v1
kind: ConfigMap
metadata:
  name: cedartx
  namespace: cedartx
data:
  cedartx.toml: |
    data-directory = "/data/node"
    security-directory = "/security"
    client-bind-address = "0.0.0.0:7400"
    peer-bind-address = "0.0.0.0:7401"
    # Once the cluster exists, set the ID that 'cedartx status' prints.
    # cluster-id = "00000000-0000-0000-0000-000000000000"
---
# Gives each pod its name. A node needs its peers before it is ready.
apiVersion: v1
kind: Service
metadata:
  name: nodes
  namespace: cedartx
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: cedartx}
  ports:
    - {name: client, port: 7400}
    - {name: peer, port: 7401}
---
# The endpoint for clients, which then go to the pods directly.
apiVersion: v1
kind: Service
metadata:
  name: cedartx
  namespace: cedartx
spec:
  selector: {app: cedartx}
  ports:
    - {name: client, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cedartx
  namespace: cedartx
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: cedartx}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cedartx
  namespace: cedartx
spec:
  serviceName: nodes
  replicas: 3
  # No node is ready alone, after a restart of all as at the first start.
  podManagementPolicy: Parallel
  # An update runs no drain, so this must outlast the slow start of the restarted node.
  minReadySeconds: 60
  selector:
    matchLabels: {app: cedartx}
  template:
    metadata:
      labels: {app: cedartx}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        # The nodes take each pod for a machine of its own.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: cedartx}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: cedartx}
      containers:
        - name: cedartx
          image: cedartx:0.9.0
          command:
            - bash
            - -c
            - |
              domain=nodes.$NAMESPACE.svc.cluster.local
              # The first three pods found the cluster, whatever the replica count is later.
              if [ "${POD_NAME##*-}" -lt 3 ]; then
                members=--peers=cedartx-0.$domain:7401,cedartx-1.$domain:7401,cedartx-2.$domain:7401
              else
                members=--join=$domain:7401
              fi
              exec cedartx node start --config=/config/cedartx.toml "$members" \
                --machine-id="$POD_NAME" \
                --client-address="$POD_NAME.$domain:7400" \
                --peer-address="$POD_NAME.$domain:7401"
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
          ports:
            - {name: client, containerPort: 7400}
            - {name: peer, containerPort: 7401}
          startupProbe:
            httpGet: {path: /livez, port: client}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /livez, port: client}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: client}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            # A CPU limit would throttle the event loops. The caches and the heap follow the memory limit.
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: counter, mountPath: /counter}
            - {name: config, mountPath: /config, readOnly: true}
            - {name: security, mountPath: /security, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: config
          configMap: {name: cedartx}
        - name: security
          secret: {secretName: cedartx-node, defaultMode: 288} # 0440
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
    # Exposes a restored copy of the data volume. Never restore this one.
    - metadata: {name: counter}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Gi}
