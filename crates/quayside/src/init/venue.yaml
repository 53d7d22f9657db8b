# A venue for <players> players, in three zones, as `quayside init --kubernetes` wrote it. See docs/deploying.md.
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
