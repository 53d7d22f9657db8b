# A venue for about 2,000 players, on at least four nodes. docs/operating.md says how to make its ConfigMap
# and Secrets. There are no CPU limits: a throttled part misses ticks.
apiVersion: v1
kind: Service
metadata: { name: quayside }
spec:
  clusterIP: None
  # A part is ready only once it has reached the others.
  publishNotReadyAddresses: true
  selector: { app: quayside }
  ports:
    - { name: inner, port: 7400 }
    - { name: monitor, port: 7401 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: control }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: quayside, team: control } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: control }
spec:
  serviceName: quayside
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: { matchLabels: { app: quayside, team: control } }
  template:
    metadata: { labels: { app: quayside, team: control } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside, team: control } } }
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, $(PART)]
          env:
            - { name: PART, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: QUAYSIDE_LISTEN, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 30 }
          resources: { requests: { cpu: "250m", memory: 256Mi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/quayside }
            - { name: keys, mountPath: /etc/quayside-keys }
            - { name: data, mountPath: /var/lib/quayside }
      volumes:
        - { name: config, configMap: { name: quayside } }
        - { name: keys, secret: { secretName: quayside-control } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 10Gi } } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: shard0 }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: quayside, team: shard0 } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: shard0 }
spec:
  serviceName: quayside
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: { matchLabels: { app: quayside, team: shard0 } }
  template:
    metadata: { labels: { app: quayside, team: shard0 } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside, team: shard0 } } }
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, $(PART)]
          env:
            - { name: PART, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: QUAYSIDE_LISTEN, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 30 }
          resources: { requests: { cpu: "1", memory: 1Gi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/quayside }
            - { name: keys, mountPath: /etc/quayside-keys }
            - { name: data, mountPath: /var/lib/quayside }
      volumes:
        - { name: config, configMap: { name: quayside } }
        - { name: keys, secret: { secretName: quayside-shard0 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 50Gi } } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: director }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: quayside, team: director } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: director }
spec:
  serviceName: quayside
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: { matchLabels: { app: quayside, team: director } }
  template:
    metadata: { labels: { app: quayside, team: director } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside, team: director } } }
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, $(PART)]
          env:
            - { name: PART, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: QUAYSIDE_LISTEN, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 3 }
          resources: { requests: { cpu: "250m", memory: 256Mi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/quayside }
            - { name: keys, mountPath: /etc/quayside-keys }
            - { name: data, mountPath: /var/lib/quayside }
      volumes:
        - { name: config, configMap: { name: quayside } }
        - { name: keys, secret: { secretName: quayside-director } }
        - { name: data, emptyDir: {} }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: archive }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: quayside, team: archive } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: archive }
spec:
  serviceName: quayside
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: { matchLabels: { app: quayside, team: archive } }
  template:
    metadata: { labels: { app: quayside, team: archive } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside, team: archive } } }
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, $(PART)]
          env:
            - { name: PART, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: QUAYSIDE_LISTEN, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          envFrom: [{ secretRef: { name: quayside-s3 } }]
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 30 }
          resources: { requests: { cpu: "250m", memory: 512Mi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/quayside }
            - { name: keys, mountPath: /etc/quayside-keys }
            - { name: data, mountPath: /var/lib/quayside }
      volumes:
        - { name: config, configMap: { name: quayside } }
        - { name: keys, secret: { secretName: quayside-archive } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 10Gi } } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: sim }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: quayside, team: sim } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: sim }
spec:
  serviceName: quayside
  replicas: 4
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: { matchLabels: { app: quayside, team: sim } }
  template:
    metadata: { labels: { app: quayside, team: sim } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside, team: sim } } }
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, $(PART)]
          env:
            - { name: PART, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: QUAYSIDE_LISTEN, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 3 }
          resources: { requests: { cpu: "1", memory: 256Mi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/quayside }
            - { name: keys, mountPath: /etc/quayside-keys }
            - { name: data, mountPath: /var/lib/quayside }
      volumes:
        - { name: config, configMap: { name: quayside } }
        - { name: keys, secret: { secretName: quayside-sim } }
        - { name: data, emptyDir: {} }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: gate }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: quayside, team: gate } }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: gate }
spec:
  serviceName: quayside
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 30
  selector: { matchLabels: { app: quayside, team: gate } }
  template:
    metadata: { labels: { app: quayside, team: gate } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside, team: gate } } }
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, $(PART)]
          env:
            - { name: PART, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: QUAYSIDE_LISTEN, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
          ports:
            - { containerPort: 7443, hostPort: 7443, protocol: UDP }
            - { containerPort: 7443, hostPort: 7443, protocol: TCP }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 3 }
          resources: { requests: { cpu: "1", memory: 256Mi } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/quayside }
            - { name: keys, mountPath: /etc/quayside-keys }
            - { name: data, mountPath: /var/lib/quayside }
      volumes:
        - { name: config, configMap: { name: quayside } }
        - { name: keys, secret: { secretName: quayside-gate } }
        - { name: data, emptyDir: {} }
