# A venue for 2000 players, in three zones, as `quayside init --kubernetes` wrote it. See docs/deploying.md.
# It needs Kubernetes 1.31, and meets the Pod Security level `restricted`. There are no CPU limits: a throttled part misses ticks.
#
# A pod's index is its `machine` and its `zone` in cluster.toml. The affinities make that true: pods of two indexes never
# share a zone, and so never a node. Those without a disk follow those with one, which cannot change zone.
# Pods are packed onto few nodes, which leaves whole ones for gates. The spread constraint only turns off the scheduler's own.
#
# Applying this restarts no pod, since a rolling update would take one replica while another is down. See docs/deploying.md.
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
# Players reach the gates' port. Monitors are open to pods and namespaces that have the label `quayside/operator: "true"`.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: { name: quayside }
spec:
  podSelector: { matchLabels: { app: quayside } }
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: 7443, protocol: UDP }, { port: 7443, protocol: TCP }]
    - ports: [{ port: 7400 }, { port: 7401 }]
      from: [{ podSelector: { matchLabels: { app: quayside } } }]
    - ports: [{ port: 7401 }]
      from:
        - podSelector: { matchLabels: { quayside/operator: "true" } }
        - namespaceSelector: { matchLabels: { quayside/operator: "true" } }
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
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: quayside, team: control } }
  template:
    metadata: { labels: { app: quayside, team: control, disk: own } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      topologySpreadConstraints:
        - { topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: { app: quayside } } }
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside, disk: own } }
              matchLabelKeys: [apps.kubernetes.io/pod-index]
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside } } }
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside } }
              mismatchLabelKeys: [apps.kubernetes.io/pod-index]
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, control-$(INDEX)]
          env:
            - { name: INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: QUAYSIDE_LISTEN, value: "$(POD_IP),127.0.0.1" }
            - { name: QUAYSIDE_KEYS, value: /etc/quayside-keys }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 30 }
          resources: { requests: { cpu: 250m, memory: 500M } }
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
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: quayside, team: shard0 } }
  template:
    metadata: { labels: { app: quayside, team: shard0, disk: own } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      topologySpreadConstraints:
        - { topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: { app: quayside } } }
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside, disk: own } }
              matchLabelKeys: [apps.kubernetes.io/pod-index]
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside } } }
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside } }
              mismatchLabelKeys: [apps.kubernetes.io/pod-index]
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, shard0-$(INDEX)]
          env:
            - { name: INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: QUAYSIDE_LISTEN, value: "$(POD_IP),127.0.0.1" }
            - { name: QUAYSIDE_KEYS, value: /etc/quayside-keys }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 30 }
          resources: { requests: { cpu: 601m, memory: 500M } }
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
  replicas: 3
  podManagementPolicy: Parallel
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: quayside, team: sim } }
  template:
    metadata: { labels: { app: quayside, team: sim } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      topologySpreadConstraints:
        - { topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: { app: quayside } } }
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside, disk: own } }
              matchLabelKeys: [apps.kubernetes.io/pod-index]
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside } } }
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside } }
              mismatchLabelKeys: [apps.kubernetes.io/pod-index]
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, sim-$(INDEX)]
          env:
            - { name: INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: QUAYSIDE_LISTEN, value: "$(POD_IP),127.0.0.1" }
            - { name: QUAYSIDE_KEYS, value: /etc/quayside-keys }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 3 }
          resources: { requests: { cpu: 750m, memory: 200M } }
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
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: sim1 }
spec:
  serviceName: quayside
  replicas: 3
  podManagementPolicy: Parallel
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: quayside, team: sim } }
  template:
    metadata: { labels: { app: quayside, team: sim } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      topologySpreadConstraints:
        - { topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: { app: quayside } } }
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside, disk: own } }
              matchLabelKeys: [apps.kubernetes.io/pod-index]
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside } } }
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside } }
              mismatchLabelKeys: [apps.kubernetes.io/pod-index]
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, sim-1$(INDEX)]
          env:
            - { name: INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: QUAYSIDE_LISTEN, value: "$(POD_IP),127.0.0.1" }
            - { name: QUAYSIDE_KEYS, value: /etc/quayside-keys }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 3 }
          resources: { requests: { cpu: 750m, memory: 200M } }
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
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: quayside, team: gate } }
  template:
    metadata: { labels: { app: quayside, team: gate } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      topologySpreadConstraints:
        - { topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: { app: quayside } } }
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside, disk: own } }
              matchLabelKeys: [apps.kubernetes.io/pod-index]
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside } } }
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside } }
              mismatchLabelKeys: [apps.kubernetes.io/pod-index]
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, gate-$(INDEX)]
          env:
            - { name: INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: QUAYSIDE_LISTEN, value: "$(POD_IP),127.0.0.1" }
            - { name: QUAYSIDE_KEYS, value: /etc/quayside-keys }
          ports:
            - { containerPort: 7443, protocol: UDP }
            - { containerPort: 7443, protocol: TCP }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 3 }
          resources: { requests: { cpu: 2000m, memory: 513M } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/quayside }
            - { name: keys, mountPath: /etc/quayside-keys }
            - { name: data, mountPath: /var/lib/quayside }
      volumes:
        - { name: config, configMap: { name: quayside } }
        - { name: keys, secret: { secretName: quayside-gate } }
        - { name: data, emptyDir: {} }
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
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: quayside, team: director } }
  template:
    metadata: { labels: { app: quayside, team: director } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      topologySpreadConstraints:
        - { topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: { app: quayside } } }
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside, disk: own } }
              matchLabelKeys: [apps.kubernetes.io/pod-index]
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside } } }
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside } }
              mismatchLabelKeys: [apps.kubernetes.io/pod-index]
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, director-$(INDEX)]
          env:
            - { name: INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: QUAYSIDE_LISTEN, value: "$(POD_IP),127.0.0.1" }
            - { name: QUAYSIDE_KEYS, value: /etc/quayside-keys }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 3 }
          resources: { requests: { cpu: 250m, memory: 250M } }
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
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: quayside, team: archive } }
  template:
    metadata: { labels: { app: quayside, team: archive, disk: own } }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext: { runAsNonRoot: true, runAsUser: 7400, fsGroup: 7400, seccompProfile: { type: RuntimeDefault } }
      topologySpreadConstraints:
        - { topologyKey: topology.kubernetes.io/zone, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: { app: quayside } } }
      affinity:
        podAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside, disk: own } }
              matchLabelKeys: [apps.kubernetes.io/pod-index]
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside } } }
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside } }
              mismatchLabelKeys: [apps.kubernetes.io/pod-index]
      containers:
        - name: quayside
          image: quayside:0.1.0
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, archive-$(INDEX)]
          env:
            - { name: INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: QUAYSIDE_LISTEN, value: "$(POD_IP),127.0.0.1" }
            - { name: QUAYSIDE_KEYS, value: /etc/quayside-keys }
          envFrom: [{ secretRef: { name: quayside-s3 } }]
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: 30 }
          resources: { requests: { cpu: 250m, memory: 300M } }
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
# A gate's address is its Service's, whichever node it runs on. `Local` keeps players' own addresses, and a gate that
# drains is not ready, but still serves.
apiVersion: v1
kind: Service
metadata: { name: gate-0 }
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { app: quayside, statefulset.kubernetes.io/pod-name: gate-0 }
  ports:
    - { name: webtransport, port: 7443, protocol: UDP }
    - { name: websocket, port: 7443, protocol: TCP }
---
# A gate's address is its Service's, whichever node it runs on. `Local` keeps players' own addresses, and a gate that
# drains is not ready, but still serves.
apiVersion: v1
kind: Service
metadata: { name: gate-1 }
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { app: quayside, statefulset.kubernetes.io/pod-name: gate-1 }
  ports:
    - { name: webtransport, port: 7443, protocol: UDP }
    - { name: websocket, port: 7443, protocol: TCP }
---
# A gate's address is its Service's, whichever node it runs on. `Local` keeps players' own addresses, and a gate that
# drains is not ready, but still serves.
apiVersion: v1
kind: Service
metadata: { name: gate-2 }
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { app: quayside, statefulset.kubernetes.io/pod-name: gate-2 }
  ports:
    - { name: webtransport, port: 7443, protocol: UDP }
    - { name: websocket, port: 7443, protocol: TCP }
