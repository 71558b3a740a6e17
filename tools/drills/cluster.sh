#!/usr/bin/env bash
# Disturbs a local cluster under `payledger bench`, and prints what clients saw.
# Needs Linux, curl, 32 cores, and the 6 ports from PORT (default 7400).
#
#   tools/drills/cluster.sh overload
set -euo pipefail

payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}
port=${PORT:-7400}
dir=$(mktemp -d)
pids=()
trap 'kill -9 "${pids[@]}" $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$dir"' EXIT

address() { echo "127.0.0.1:$((port + 2 * $1))"; }

# Runs a node on its own cores, with the heap that it would have on 4 GiB.
start() {
  PAYLEDGER_JAVA_OPTS="-XX:ActiveProcessorCount=$cores -Xms2g -Xmx2g" \
    taskset -c "$(($1 * cores))-$(($1 * cores + cores - 1))" \
    "$payledger" node --dir "$dir/node-$1" >>"$dir/log-$1" 2>&1 &
  pids[$1]=$!
}

await() { until curl -sf "http://$(address "$1")/health" >/dev/null; do kill -0 "${pids[$1]}" && sleep 0.1; done; }

found() {
  cores=$1
  "$payledger" init --dir "$dir" "$(address 0)" "$(address 1)" "$(address 2)" >/dev/null
  for node in 0 1 2; do start $node; done
  for node in 0 1 2; do await $node; done
}

# Starts the standard mix in the background, with its output in the file named first.
load() {
  taskset -c 24-31 "$payledger" bench --dir "$dir" --customers 100000 --batch 200 --shared "${@:2}" >"$dir/$1" 2>&1 &
  bench=$!
}

# Waits until a run has reached its first measured second.
measuring() { until grep -q '^1 s' "$dir/$1"; do kill -0 "$bench" && sleep 0.1; done; }

report() {
  wait "$bench" || true
  echo "$1: $(grep 'offered for\|flat out' "$dir/$1" | tail -1 | sed 's/, own CPU.*//'); $(tail -1 "$dir/$1" | sed 's/.*: //')"
}

# Prints one column of the lines that a run writes each second.
column() { awk -v field="$2" '$2 == "s" { gsub(",", ""); printf "%d ", $field } END { print "" }' "$dir/$1"; }

elections() { cat "$dir"/log-* | grep -c 'is LEADING'; }

case ${1:-} in
overload)
  found 2
  load peak --flat-out --in-flight 10000 --warm-up 20 --seconds 5
  report peak
  peak=$(column peak 3 | awk '{ print int(($2 + $3 + $4) / 3) }')
  load steady --rate $((peak / 10)) --warm-up 1 --seconds 25
  steady=$bench
  measuring steady
  before=$(elections)
  load storm --rate $((3 * peak)) --in-flight 100000 --warm-up 0 --seconds 10
  report storm
  bench=$steady
  report steady
  echo "storm, payments/s: $(column storm 3)"
  echo "steady, p99 ms: $(column steady 8)"
  echo "elections: $(($(elections) - before)); resident MB: $(($(ps -o rss= -p "${pids[0]}") / 1024))"
  ;;
*)
  echo "usage: $0 overload" >&2
  exit 2
  ;;
esac
