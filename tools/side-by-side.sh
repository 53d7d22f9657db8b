# shellcheck shell=bash
# Runs named commands side by side, and reports each as it ends. It is sourced, after tools/build.sh.

logs=${target:?}/test-logs
declare -A running_names=() started_at=()
failed=()
export NO_COLOR=1
# A script that runs several of these sets that, and tells of all their failures at its own end.
[ -n "${QUAYSIDE_TELL_LATER:-}" ] || rm -f "$logs/failed"
# One at a time on a small machine, as most of them use several cores.
most_at_once=$((($(nproc) + 3) / 4))

trap 'for job in "${!running_names[@]}"; do kill -- "-$job" 2>/dev/null || true; done' EXIT

# Starts the command $2... under the name $1, once there is room.
start() {
  wait_until_fewer_than "$most_at_once"
  mkdir -p "$logs"
  # In a process group of its own, so that all of it can be stopped.
  set -m
  ("${@:2}") </dev/null >"$logs/$1.log" 2>&1 &
  set +m
  running_names[$!]=$1
  started_at[$!]=$SECONDS
}

wait_until_fewer_than() {
  local job
  while [ ${#running_names[@]} -ge "$1" ]; do
    sleep 0.2
    for job in "${!running_names[@]}"; do kill -0 "$job" 2>/dev/null || report "$job"; done
  done
}

# Prints the closing lines of the ended job $1, or all that it said if it failed.
report() {
  local name=${running_names[$1]} took=$((SECONDS - started_at[$1]))
  unset "running_names[$1]"
  if wait "$1"; then
    echo "== $name passed in $took s"
    grep -E '^test result: ok\. [^0]|^ +Tests |^seeds: |^known |^NOT SHOWN' "$logs/$name.log" || true
  else
    echo "== $name FAILED in $took s"
    cat "$logs/$name.log"
    failed+=("$name")
    echo "$name" >>"$logs/failed"
  fi
}

# Prints the name and first lines of each failure in the output $1: Rust's, vitest's and the audit's. Or else its end.
first_lines() {
  { grep -a -A 4 -E "^---- .* stdout ----$|^thread '.* panicked at |^ *FAIL(ED)? |^error(\[E[0-9]+\])?: |^timeout: " "$1" || tail -n 12 "$1"; } |
    sed -n '1,60p' | cut -c 1-240
  grep -a -E '^test .* FAILED' "$1" || true
}

# Prints what failed, of every job that has ended.
tell_failures() {
  local name
  [ -s "$logs/failed" ] || return 0
  while read -r name; do
    echo "== What failed in $name"
    first_lines "$logs/$name.log"
  done <"$logs/failed"
}

# Waits for every job, and fails if any did.
finish() {
  wait_until_fewer_than 1
  [ -n "${QUAYSIDE_TELL_LATER:-}" ] || tell_failures
  [ ${#failed[@]} = 0 ] || fail "Failed: ${failed[*]}. All output is in $logs."
  echo "All passed in $SECONDS s."
}
