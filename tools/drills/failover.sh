#!/usr/bin/env bash
# Kills, pauses and restarts the nodes of a local cluster under the standard mix, one payment a request, and prints the
# longest wait after each. Needs Linux, curl, and 6 ports from PORT (default 7400).
#
#   [RATE=25000] [KEEP=DIR] tools/drills/failover.sh kill|pause|roll
set -euo pipefail

payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}
port=${PORT:-7400}
settle=${SETTLE:-30}
dir=$(mktemp -d)
pids=()
trap 'kill -9 $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; [[ -z ${KEEP:-} ]] || cp "$dir"/log-* "$KEEP"; rm -rf "$dir"' EXIT

address() { echo "127.0.0.1:$((port + 2 * $1))"; }

start() {
  "$payledger" node --dir "$dir/node-$1" >>"$dir/log-$1" 2>&1 &
  pids[$1]=$!
  disown
}

await() { until curl -sf "http://$(address "$1")/health" >/dev/null; do kill -0 "${pids[$1]}"; sleep 0.1; done; }

seconds_measured() { grep -c '^[0-9]* s ' "$dir/log-load" || true; }

# Starts the load on the given nodes, and returns two seconds into its measured time.
load() {
  local seconds=$1 urls=
  for node in "${@:2}"; do urls+=,http://$(address "$node"); done
  "$payledger" bench --dir "$dir" --url "${urls#,}" --rate "${RATE:-25000}" --customers 100000 --warm-up 20 \
    --seconds "$seconds" >"$dir/log-load" 2>&1 &
  bench=$!
  until (($(seconds_measured) >= 2)); do kill -0 "$bench"; sleep 0.1; done
  from=2
}

# Prints the longest wait, in ms, in each second since the last call.
waits() {
  local to
  to=$(seconds_measured)
  grep '^[0-9]* s ' "$dir/log-load" | sed -n "$((from + 1)),${to}s/.*max *\([0-9,]*\).*/\1/p" | tr -d , |
    awk -v what="$1" '{ all = all " " $1; if ($1 > most) most = $1 } END { print what ": " most " ms (" all " )" }'
  from=$to
}

"$payledger" init --dir "$dir" --shards "${SHARDS:-6}" "$(address 0)" "$(address 1)" "$(address 2)" >/dev/null
for node in 0 1 2; do start $node; done
for node in 0 1 2; do await $node; done

case ${1:-} in
kill)
  load $((settle + 7)) 0 1 2
  kill -KILL "${pids[0]}"
  sleep 4
  waits killed
  start 0
  sleep "$settle"
  waits restarted
  ;;
pause)
  # The clients avoid node 0, so they wait for the cluster and not for their own timeout.
  load $((settle / 2 + 7)) 1 2
  kill -STOP "${pids[0]}"
  sleep 4
  waits paused
  kill -CONT "${pids[0]}"
  sleep $((settle / 2))
  waits resumed
  ;;
roll)
  load $((settle + 12)) 0 1 2
  for node in 0 1 2; do
    kill "${pids[node]}"
    while kill -0 "${pids[node]}" 2>/dev/null; do sleep 0.1; done
    start $node
    await $node
  done
  wait "$bench" || true
  waits "restarted in turn"
  ;;
*)
  echo "usage: $0 kill|pause|roll" >&2
  exit 2
  ;;
esac
"$payledger" status --dir "$dir" --json | grep -o '"leader" *: *[0-9]*' | tr -dc '0-9\n' | xargs echo leaders: || true
wait "$bench" || true
echo "$(grep 'offered for' "$dir/log-load" | tail -1 | grep -o '[0-9,]* resent'); $(tail -1 "$dir/log-load" | sed 's/.*: //')"
