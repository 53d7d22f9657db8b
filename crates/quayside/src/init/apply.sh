#!/bin/sh
# Gives Kubernetes the cluster's file, each team's keys and the manifests. Put AWS_ACCESS_KEY_ID and the like in s3.env first.
set -eu
cd "$(dirname "$0")"
put() {
  made=$(kubectl create "$@" --dry-run=client -o yaml)
  printf '%s\n' "$made" | kubectl apply --server-side -f -
}

put secret generic quayside-s3 --from-env-file=s3.env
teams="<teams>"
for team in $teams; do
  set -- keys/"$team"-*.pem keys/authority.pem keys/operator.pub keys/tickets.pub
  if [ "$team" = gate ]; then set -- "$@" keys/self-signed.pem keys/public.pem keys/public.key; fi
  for file; do
    shift
    if [ -e "$file" ]; then set -- "$@" "--from-file=$file"; fi
  done
  put secret generic "quayside-$team" "$@"
done
put configmap quayside --from-file=cluster.toml
kubectl apply -f quayside.yaml
