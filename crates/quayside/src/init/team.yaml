---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: <team> }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: quayside, team: <team> } }
