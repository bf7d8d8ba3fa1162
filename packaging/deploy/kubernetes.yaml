# Three nodes in three zones, on one bucket. docs/operations.md gives the steps.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: varve
---
# Gives each node a name that outlives its pod. Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: varve-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: varve}
  ports:
    - {name: clients, port: 7400}
    - {name: peers, port: 8400}
    - {name: http, port: 9400}
---
# For clients. It leads only to nodes that are ready.
apiVersion: v1
kind: Service
metadata:
  name: varve
spec:
  selector: {app: varve}
  ports:
    - {name: clients, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: varve
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: varve}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: varve
spec:
  replicas: 3
  serviceName: varve-nodes
  # After an outage the first node may need the others' disks before it can be ready.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: varve}
  template:
    metadata:
      labels: {app: varve}
    spec:
      serviceAccountName: varve
      # Or Kubernetes would set variables that start with VARVE_, after the services' names.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 740
        fsGroupChangePolicy: OnRootMismatch
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: varve}
      containers:
        - name: varve
          image: varve
          args: [serve]
          env:
            - {name: VARVE_STORE, value: "s3://freight/varve"}
            - name: VARVE_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - {name: VARVE_ADVERTISE, value: "$(VARVE_NAME).varve-nodes.$(NAMESPACE).svc"}
            # Kubernetes 1.35 and later copy this label from the machine to the pod.
            - name: VARVE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: VARVE_PASSWORD_FILE, value: /etc/varve/secrets/password}
            - {name: VARVE_THREADS, value: "2"}
            - {name: VARVE_CACHE_MEMORY, value: 8GiB}
            - {name: VARVE_CACHE_DISK, value: 160GiB}
          # A limit on CPU would pause the leader for long enough to depose it.
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
          # A node waits for a store that is down, and a restart would not help it.
          startupProbe:
            httpGet: {path: /livez, port: 9400}
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /livez, port: 9400}
            periodSeconds: 5
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: 9400}
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - {name: cache, mountPath: /var/cache/varve}
            - {name: secrets, mountPath: /etc/varve/secrets, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: varve, defaultMode: 0440}
  # Not an emptyDir: after all pods restart, a failover needs the disk of the leader or a deputy.
  volumeClaimTemplates:
    - metadata:
        name: cache
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
