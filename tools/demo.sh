# shellcheck shell=bash disable=SC2034,SC2154
# A cluster for a check that is run by hand. It is sourced after tools/build.sh.

# Starts `quayside demo` with $1 bots and any further options, to be stopped when the script ends, and waits until they are in.
# It sets `site` to its address, `config` to its cluster.toml, and `work` to a temporary folder.
# QUAYSIDE names a program to use in place of a release build.
start_demo() {
  if [ -z "${QUAYSIDE:-}" ]; then
    build_pages
    cargo build --release --locked -p quayside
    QUAYSIDE=$target/release/quayside
  fi
  work=$(mktemp -d)
  QUAYSIDE_PARENT=$$ "$QUAYSIDE" demo --port 0 --players "$@" >"$work/demo.log" 2>&1 &
  demo=$!
  trap 'kill $demo && wait $demo; rm -rf "$work"' EXIT
  wait_until "the demo has started" grep -q ' Open ' "$work/demo.log"
  site=$(sed -n 's/^ *Open //p' "$work/demo.log")
  config=$(sed -n 's/^Starting .*, in \(.*\)\.$/\1/p' "$work/demo.log")/cluster.toml
  wait_until "its $1 bots are in, and its doors are open" is_ready "$1"
}

is_ready() {
  [ "$("$QUAYSIDE" status --config "$config" --json | node -p 'JSON.parse(fs.readFileSync(0)).bodies')" -ge "$1" ] &&
    "$QUAYSIDE" operate --config "$config" doors | grep 'are open'
}
