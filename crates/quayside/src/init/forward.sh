#!/bin/sh
# Forwards a port of this computer to each part's monitor until Ctrl-C, and writes forwarded.toml, which names those ports.
set -eu
cd "$(dirname "$0")"
first_port=17401
awk -v port=$first_port '/^monitor = /{ $0 = "monitor = \"127.0.0.1:" port++ "\"" } 1' cluster.toml >forwarded.toml
port=$first_port forwarders=
trap 'kill $forwarders' INT TERM
sed -n 's/^monitor = "\([^.]*\)\..*/\1/p' cluster.toml >forwarded.pods
while read -r pod; do
  kubectl port-forward "pod/$pod" $port:7401 </dev/null >/dev/null &
  port=$((port + 1)) forwarders="$forwarders $!"
done <forwarded.pods
rm forwarded.pods
echo "Meanwhile give quayside status, operate or console: --config $PWD/forwarded.toml"
wait
