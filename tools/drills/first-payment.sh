#!/usr/bin/env bash
# Times a restore of one shard from an archive to three nodes, until its first payment, without and with --serve-early. Each node
# has one core and a heap of 1 GB. While history is still being fetched it kills a node, and retries payments that are older than all
# the others. Needs Linux, curl, jq, 6 ports from PORT (default 7400), and about 500 MB of disk for each million payments.
#
#   [CUSTOMERS=100000] [RATE=100000] [ROUNDS=3] [CORES="0 1 2 3"] [SCRATCH=DIR] [KEEP=DIR] tools/drills/first-payment.sh MILLIONS_OF_PAYMENTS
set -euo pipefail

payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}
port=${PORT:-7400}
read -ra cores <<<"${CORES:-0 1 2 3}"
wanted=$((${1:?how many million payments} * 1000000))
dir=$(realpath "$(mktemp -d -p "${SCRATCH:-.}")")
cluster=$dir/old
pids=()
trap 'kill -9 "${pids[@]}" 2>/dev/null || true; wait 2>/dev/null; [[ -z ${KEEP:-} ]] || cp "$dir"/log-* "$KEEP"; rm -rf "$dir"' EXIT

address() { echo "127.0.0.1:$((port + 2 * $1))"; }
now() { date +%s%3N; }
tool() { taskset -c "${cores[3]}" "$payledger" "$@"; }
api() { curl -s -m 2 -H "Authorization: Bearer $key" -H 'Content-Type: application/json' "http://$(address "$1")/$2" "${@:3}"; }
remote_bytes() { api "$1" metrics | awk '/^payledger_replica_remote_bytes/ { printf "%.0f", $2 }' || true; }

start() {
  PAYLEDGER_JAVA_OPTS="-Xmx1g ${NODE_OPTS:-}" taskset -c "${cores[$1]}" "$payledger" node --dir "$cluster/node-$1" >"$dir/log-$1-$(now)" 2>&1 &
  pids[$1]=$!
  disown
}

stop() {
  kill -KILL "${pids[$1]}"
  while kill -0 "${pids[$1]}" 2>/dev/null; do sleep 0.05; done
  unset "pids[$1]"
}

# Repeats a command until it succeeds, for as long as node 0 runs.
insist() {
  until "$@"; do
    kill -0 "${pids[0]}"
    sleep 0.05
  done
}

pay() {
  api 0 v1/payments -f -H "Idempotency-Key: $1" \
    -d '{"customer": "payer", "merchant": "payee", "amount": 100, "fee": 0, "currency": "USD"}' | jq -er .id
}

is_restorable() { api 0 v1/status | jq -e .archive.restorable_until >/dev/null; }
has_all() { [[ $(remote_bytes "$1") == 0 ]]; }

tool init --dir "$cluster" --shards 1 "$(address 0)" >/dev/null
key=$(jq -r .api_key "$cluster/cluster.json")
start 0
insist api 0 health -f -o /dev/null
tool account create --dir "$cluster" payer customer USD --opening-balance 100000 >/dev/null
tool account create --dir "$cluster" payee merchant USD >/dev/null
ids=()
for number in {1..50}; do ids[number]=$(insist pay "old-$number"); done
rate=${RATE:-100000}
tool bench --dir "$cluster" --payments-alone --batch 500 --linger 20 --minimal --rate "$rate" --warm-up 0 --seconds $((wanted / rate)) \
  --customers "${CUSTOMERS:-100000}" >"$dir/log-load" 2>&1
grep '^all ' "$dir/log-load" | awk '{ print $2, "payments were made" }'
mkdir "$dir/archive"
tool cluster archive --dir "$cluster" "$dir/archive" >/dev/null
insist is_restorable
stop 0
rm -rf "$cluster"
echo "The archive has $(du -sm "$dir/archive" | cut -f1) MB"

cluster=$dir/new
for ((round = 0; round < ${ROUNDS:-3}; round++)); do
  for option in "" --serve-early; do
    began=$(now)
    tool restore --from "$dir/archive" --dir "$cluster" --fetch-on-nodes $option "$(address 0)" "$(address 1)" "$(address 2)" >"$dir/log-restore"
    key=$(jq -r .api_key "$cluster/cluster.json")
    for node in 0 1 2; do start $node; done
    insist api 0 health -f -o /dev/null
    insist tool cluster advance-time --dir "$cluster" >/dev/null 2>&1
    insist pay new-1 >/dev/null
    echo -n "${option:-By default}: the first payment after $(($(now) - began)) ms, with $(($(remote_bytes 0) / 1000000)) MB left to fetch"

    stop 2
    start 2
    for number in {1..50}; do
      [[ $(insist pay "old-$number") == "${ids[number]}" ]] || { echo "payment $number has another id now" >&2; exit 1; }
    done
    echo -n "; old keys replayed with $(($(remote_bytes 0) / 1000000)) MB left"
    for node in 0 1 2; do insist has_all $node; done
    echo "; all was there after $(($(now) - began)) ms"
    balance=$(insist api 0 v1/accounts/payer -f | jq .balance)
    ((balance == 100000 - 100 * 51)) || { echo "the payer has $balance after 51 payments" >&2; exit 1; }
    [[ -z ${VERIFY:-} ]] || tool verify --dir "$cluster" | tail -1
    for node in 0 1 2; do stop $node; done
    rm -rf "$cluster"
  done
done
