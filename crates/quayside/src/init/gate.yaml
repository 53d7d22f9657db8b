---
# A gate's address is its Service's, whichever node it runs on. `Local` keeps players' own addresses, and a gate that
# drains is not ready, but still serves.
apiVersion: v1
kind: Service
metadata: { name: <gate> }
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { app: quayside, statefulset.kubernetes.io/pod-name: <pod> }
  ports:
    - { name: webtransport, port: 7443, protocol: UDP }
    - { name: websocket, port: 7443, protocol: TCP }
