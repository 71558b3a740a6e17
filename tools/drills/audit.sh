#!/usr/bin/env bash
# Measures the audit, snapshots and verify on a new local cluster under the standard mix.
# Usage: audit.sh ACCOUNTS [RATE] [PORT]. Its files go in a temporary directory under the current one.
set -eu
payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}
accounts=$1 rate=${2:-25000} port=${3:-7400}
work=$(mktemp -d -p .)
cluster=$work/cluster
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT

await() {
  until grep -qs "$1" "$2"; do
    kill -0 $! || { cat "$2"; exit 1; }
    sleep 1
  done
}

# The cluster's CPU seconds in the audit, in the scrub and in all, and its payments.
counters() {
  for node in 0 1 2; do
    curl -s "localhost:$((port + node))/metrics"
    awk '{ print "process", ($14 + $15) / 100 }' "/proc/$(cat "$cluster/node-$node/pid")/stat"
  done | awk '/^payledger_audit_cpu.*"audit"/ { audit += $2 } /^payledger_audit_cpu.*"scrub"/ { scrub += $2 }
    /^process / { all += $2 } /^payledger_payments_total.*applied/ { paid += $2 }
    END { printf "%f %f %f %d\n", audit, scrub, all, paid }'
}

"$payledger" up --dir "$cluster" --port "$port" >"$work/up.log" 2>&1 &
await '^ready' "$work/up.log"
auth="Authorization: Bearer $(grep -o 'plk_[0-9a-f]*' "$cluster/cluster.json")"
"$payledger" bench --dir "$cluster" --customers "$accounts" --rate "$rate" --warm-up 20 --seconds 900 >"$work/bench.log" 2>&1 &
await '^1 s' "$work/bench.log"

for _ in 1 2 3; do
  before=$(counters)
  for _ in $(seq 10); do
    sleep 1
    curl -s -H "$auth" "localhost:$port/v1/status" | grep -o 'lag_seconds":[0-9.]*' | cut -d: -f2 >&3
    curl -sf -o /dev/null -w '%{time_total}\n' -X POST -H "$auth" "localhost:$port/v1/snapshots"
  done 3>"$work/lags" >"$work/snapshots"
  echo "$before $(counters)" | awk '{ per = 1e6 / ($8 - $4)
    printf "us a payment: audit %.1f, scrub %.1f, all %.0f; ", ($5 - $1) * per, ($6 - $2) * per, ($7 - $3) * per }'
  echo "longest lag $(sort -n "$work/lags" | tail -1) s; slowest snapshot $(sort -n "$work/snapshots" | tail -1) s"
done
"$payledger" verify --dir "$cluster"
tail -1 "$work/bench.log"
