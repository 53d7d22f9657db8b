#!/bin/sh
# Restarts every pod, so that it has what apply.sh last gave Kubernetes. One zone goes at a time, and only while the others are ready.
set -eu
index=apps.kubernetes.io/pod-index
sets="<sets>"
for zone in 0 1 2; do
  # A zone has a pod of every set. One that does not exist would not be waited for.
  for set in $sets; do
    for other in 0 1 2; do
      [ $other = $zone ] || echo "pod/$set-$other"
    done
  done | xargs kubectl wait --for=condition=Ready --timeout=5m
  kubectl delete pod --selector "app=quayside,$index=$zone"
  for set in $sets; do
    kubectl wait --for=create --timeout=5m "pod/$set-$zone"
  done
  kubectl wait --for=condition=Ready --timeout=5m pod --selector "app=quayside,$index=$zone"
done
