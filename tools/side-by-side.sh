# shellcheck shell=bash
# Runs named commands side by side, and reports each as it ends. It is sourced, after tools/build.sh.

logs=${target:?}/test-logs
declare -A running_names=() started_at=()
failed=()
export NO_COLOR=1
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
  fi
}

# Waits for every job, and fails if any did.
finish() {
  wait_until_fewer_than 1
  [ ${#failed[@]} = 0 ] || fail "Failed: ${failed[*]}. All output is in $logs."
  echo "All passed in $SECONDS s."
}
