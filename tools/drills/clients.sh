#!/usr/bin/env bash
# Compares the TypeScript and Python clients with an HTTP request for each payment, in three alternating rounds.
# Three nodes and the caller share the cores that this is given.
#
#   taskset -c 0,1 tools/drills/clients.sh
set -euo pipefail

root=$(cd "$(dirname "$0")/../.." && pwd)
dir=$(mktemp -d)
PAYLEDGER_JAVA_OPTS="-Xms1500m -Xmx1500m" \
  "${PAYLEDGER:-$root/payledger}" up --temporary --dir "$dir/cluster" --port "${PORT:-0}" >"$dir/log" &
cluster=$!
trap 'kill $cluster; wait; rm -rf "$dir"' EXIT
(cd "$root/clients/typescript" && npm ci --silent --ignore-scripts && npx tsc)
until grep -q '^ready' "$dir/log"; do
  kill -0 $cluster
  sleep 0.1
done

in_node() { node "$root/clients/typescript/dist/test/bench.js" "$dir/cluster/cluster.json" "$@"; }
in_python() { (cd "$root/clients/python" && "${PYTHON:-python3}" -m tests.bench "$dir/cluster/cluster.json" "$@"); }

# The nodes compile their code first.
in_node pay 2000 45 >/dev/null
in_node http 64 20 >/dev/null
for _ in 1 2 3; do
  in_node fetch 256 5
  in_node http 64 5
  in_node pay 2000 5
  in_python urllib 64 5
  in_python http 64 5
  in_python blocking 64 5
  in_python pay 1000 5
done
