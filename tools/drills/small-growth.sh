#!/usr/bin/env bash
# Grows a local cluster from 3 to 12 one-core nodes and from 3 to 12 shards under the batched standard mix, and prints
# what clients saw. Needs Linux, curl, 26 GiB, and the 24 ports from PORT (default 7400).
#
#   [CORES='0 1 2 3 4 5'] [LOAD_CORES=6] [LOAD_SECONDS=180] [LOGS=DIR] tools/drills/small-growth.sh
#
# The first three nodes get a core each, and the other nine take turns at the rest of CORES.
set -euo pipefail

payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}
read -ra cores <<<"${CORES:-$(echo {0..11})}"
zones=(a b c)
dir=$(mktemp -d -p .)
logs=${LOGS:-$dir}
mkdir -p "$logs"
trap 'kill -9 $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$dir"' EXIT

address() { echo "127.0.0.1:$((${PORT:-7400} + 2 * $1))"; }

sites() { for node in "$@"; do echo "$(address "$node")@${zones[node % 3]}"; done; }

start() {
  local core=${cores[$1 < 3 ? $1 : 3 + $1 % (${#cores[@]} - 3)]}
  PAYLEDGER_JAVA_OPTS="-XX:ActiveProcessorCount=1 -Xms2g -Xmx2g ${NODE_OPTS:-}" \
    taskset -c "$core" "$payledger" node --dir "$dir/node-$1" >"$logs/node-$1" 2>&1 &
}

# Starts the mix in the background, with its output in the file named first.
load() {
  taskset -c "${LOAD_CORES:-12-13}" "$payledger" bench --dir "$dir" --customers 100000 --batch 200 --shared "${@:2}" \
    >"$logs/$1" 2>&1 &
  bench=$!
}

report() {
  local verdict="every answer was right"
  wait "$bench" || verdict="FAILED"
  echo "$1: $(grep 'offered for\|flat out' "$logs/$1" | tail -1 | sed 's/, own CPU.*//'); $verdict"
}

mapfile -t first < <(sites 0 1 2)
mapfile -t added < <(sites {3..11})
"$payledger" init --dir "$dir" "${first[@]}" >/dev/null
for node in 0 1 2; do start $node; done
for node in 0 1 2; do curl -sf --retry 60 --retry-delay 1 --retry-all-errors "http://$(address $node)/health" >/dev/null; done

load before --flat-out --in-flight 6000 --warm-up 20 --seconds 10
report before

load growing --rate "${RATE:-2000}" --warm-up 10 --seconds "${LOAD_SECONDS:-180}"
until grep -q '^1 s' "$logs/growing"; do kill -0 "$bench" && sleep 0.1; done
echo "began at $(date -u +%T)"
SECONDS=0
"$payledger" cluster add --dir "$dir" "${added[@]}" >/dev/null
for node in {3..11}; do start "$node"; done
"$payledger" cluster wait --dir "$dir" >/dev/null 2>&1
echo "12 nodes after $SECONDS s"
"$payledger" cluster shards --dir "$dir" 12 >/dev/null 2>&1
echo "12 shards after $SECONDS s$( ((SECONDS < ${LOAD_SECONDS:-180})) || echo ", when the load had ENDED")"
report growing

load after --flat-out --in-flight 24000 --warm-up 20 --seconds 10
report after
