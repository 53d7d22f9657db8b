# A venue for <players> players, in three zones, as `quayside init --kubernetes` wrote it. See docs/deploying.md.
# It needs Kubernetes 1.31, and meets the Pod Security level `restricted`. There are no CPU limits: a throttled part misses ticks.
#
# A pod's index is its `machine` and its `zone` in cluster.toml. The affinities make that true: pods of two indexes never
# share a zone, and so never a node. Those without a disk follow those with one, which cannot change zone.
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
