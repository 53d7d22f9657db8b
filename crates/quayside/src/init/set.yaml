---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: <set> }
spec:
  serviceName: quayside
  replicas: 3
  podManagementPolicy: Parallel
  updateStrategy: { type: OnDelete }
  selector: { matchLabels: { app: quayside, team: <team> } }
  template:
    metadata: { labels: { app: quayside, team: <team><labels> } }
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
?packed          preferredDuringSchedulingIgnoredDuringExecution:
?packed            - weight: 100
?packed              podAffinityTerm: { topologyKey: kubernetes.io/hostname, labelSelector: { matchLabels: { app: quayside } } }
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { app: quayside } }
              mismatchLabelKeys: [apps.kubernetes.io/pod-index]
?apart            - topologyKey: kubernetes.io/hostname
?apart              labelSelector: { matchLabels: { app: quayside } }
      containers:
        - name: quayside
          image: <image>
          args: [run, --config, /etc/quayside/cluster.toml, --data, /var/lib/quayside, <stem>$(INDEX)]
          env:
            - { name: INDEX, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: POD_IP, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: QUAYSIDE_LISTEN, value: "$(POD_IP),127.0.0.1" }
            - { name: QUAYSIDE_KEYS, value: /etc/quayside-keys }
?archive          envFrom: [{ secretRef: { name: quayside-s3 } }]
?gate          ports:
?gate            - { containerPort: 7443, protocol: UDP }
?gate            - { containerPort: 7443, protocol: TCP }
          readinessProbe: { httpGet: { path: /readyz, port: 7401 }, periodSeconds: 2 }
          livenessProbe: { httpGet: { path: /healthz, port: 7401 }, periodSeconds: 10, failureThreshold: <failures> }
          resources: { requests: { cpu: <millicores>m, memory: <megabytes>M } }
          securityContext: { allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: { drop: [ALL] } }
          volumeMounts:
            - { name: config, mountPath: /etc/quayside }
            - { name: keys, mountPath: /etc/quayside-keys }
            - { name: data, mountPath: /var/lib/quayside }
      volumes:
        - { name: config, configMap: { name: quayside } }
        - { name: keys, secret: { secretName: quayside-<team> } }
?diskless        - { name: data, emptyDir: {} }
?disk  volumeClaimTemplates:
?disk    - metadata: { name: data }
?disk      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: <gigabytes>Gi } } }
