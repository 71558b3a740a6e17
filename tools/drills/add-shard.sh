#!/usr/bin/env bash
# Fills a cluster with keys, adds ADD shards under load, and times the moves of slots. It uses three nodes. It needs Linux, jq, and
# 450 bytes of disk under the current directory for each payment. PAYLEDGER names another release's launcher.
#
#   [PORT=7400] [ADD=1] [CUSTOMERS=100000] [RATE=500] [LOAD_SECONDS=60] [PAYLEDGER=...] tools/drills/add-shard.sh SHARDS FILL_SECONDS
set -euo pipefail

payledger=${PAYLEDGER:-$(cd "$(dirname "$0")/../.." && pwd)/payledger} port=${PORT:-7400}
work=$(mktemp -d -p "$PWD")
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$work"' EXIT
export PAYLEDGER_JAVA_OPTS=-Xmx1500m
bench() { exec "$payledger" bench --dir "$work/cluster" --warm-up 0 "$@"; }

"$payledger" init --dir "$work/cluster" --shards "$1" 127.0.0.1:{$port,$((port + 2)),$((port + 4))} >/dev/null
for node in 0 1 2; do
  sed -i '1s/{/{"tuning": {"warm_up_seconds": 0},/' "$work/cluster/node-$node/node.json"
  "$payledger" node --dir "$work/cluster/node-$node" >"$work/node-$node.log" 2>&1 &
done
for node in 0 1 2; do
  curl -sf --retry 60 --retry-delay 1 --retry-all-errors "127.0.0.1:$((port + 2 * node))/health" >/dev/null
done
(bench --customers "${CUSTOMERS:-100000}" --payments-alone --batch 1000 --minimal --flat-out --seconds "$2") >"$work/fill.log" 2>&1
keys=$(awk '$1 == "all" { print $2 }' "$work/fill.log")

bench --customers 100000 --run growing --client --rate "${RATE:-500}" --seconds "${LOAD_SECONDS:-60}" >"$work/bench.log" 2>&1 &
load=$!
until grep -q '^10 s ' "$work/bench.log"; do kill -0 $load && sleep 0.2; done
"$payledger" cluster shards --dir "$work/cluster" $(($1 + ${ADD:-1})) >/dev/null 2>&1
wait $load || { cat "$work/bench.log" && exit 1; }
grep -m 1 'offered for' "$work/bench.log"

cat "$work"/node-*.log | grep 'slots to shard' | jq -rs --argjson keys $((keys * ${ADD:-1} / ($1 + ${ADD:-1}))) '
  (map(.timestamp) | (max - min) / 1000) as $seconds
  | (map(.formattedMessage | capture("paused for (?<ms>[0-9]+)").ms | tonumber) | max) as $pause
  | (map(.formattedMessage | capture("Moved (?<slots>[0-9]+)").slots | tonumber) | add) as $slots
  | "\(length) moves of \($slots) slots and about \($keys) keys in \($seconds) s; the longest pause was \($pause) ms; \($keys / $seconds | round) keys/s"'
