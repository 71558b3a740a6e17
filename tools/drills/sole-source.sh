#!/usr/bin/env bash
# Times how long one shard makes no payment when a replica becomes its sole source: first when a second node dies beside a new
# copy, and then when that copy is restarted and forced. Each node has one core and a heap of 1 GB. It ends by retrying every
# payment of its own and checking their sum. Needs Linux, curl, jq, 6 ports from PORT (default 7400), and about 500 MB of disk for
# each million payments.
#
#   [CUSTOMERS=1000000] [RATE=50000] [CORES="0 1 2 3"] [SCRATCH=DIR] [KEEP=DIR] tools/drills/sole-source.sh MILLIONS_OF_PAYMENTS
set -euo pipefail

payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}
port=${PORT:-7400}
read -ra cores <<<"${CORES:-0 1 2 3}"
wanted=$((${1:?how many million payments} * 1000000))
dir=$(mktemp -d -p "${SCRATCH:-.}")
pids=()
logs=()
trap 'kill -9 "${pids[@]}" 2>/dev/null || true; wait 2>/dev/null; [[ -z ${KEEP:-} ]] || cp "$dir"/log-* "$KEEP"; rm -rf "$dir"' EXIT

address() { echo "127.0.0.1:$((port + 2 * $1))"; }
now() { date +%s%3N; }
tool() { taskset -c "${cores[3]}" "$payledger" "$@"; }

start() {
  logs[$1]=$dir/log-$1-$(now)
  : >"${logs[$1]}"
  PAYLEDGER_JAVA_OPTS=-Xmx1g taskset -c "${cores[$1]}" "$payledger" node --dir "$dir/node-$1" >"${logs[$1]}" 2>&1 &
  pids[$1]=$!
  disown
}

stop() {
  kill -KILL "${pids[$1]}"
  while kill -0 "${pids[$1]}" 2>/dev/null; do sleep 0.05; done
  unset "pids[$1]"
}

api() { curl -s -m 1 -H "Authorization: Bearer $key" -H 'Content-Type: application/json' "http://$(address "$1")/$2" "${@:3}"; }
has_metric() { api "$1" metrics | grep "^payledger_replica_$2{.* 1.0$" >/dev/null; }

await() {
  until has_metric "$1" caught_up; do
    kill -0 "${pids[$1]}"
    sleep 0.1
  done
}

pay() {
  api "$1" v1/payments -f -H "Idempotency-Key: drill-$2" \
    -d '{"customer": "payer", "merchant": "payee", "amount": 100, "fee": 0, "currency": "USD"}' | jq -er .id
}

# Makes payments through a node, one after another, and prints the longest time that one took. The first began at a given time.
probe() {
  local node=$1 since=$2 longest=0 id
  for _ in {1..100}; do
    paid=$((paid + 1))
    until id=$(pay "$node" $paid); do
      kill -0 "${pids[node]}"
      sleep 0.05
    done
    ids[paid]=$id
    (($(now) - since <= longest)) || longest=$(($(now) - since))
    since=$(now)
  done
  echo "$3: $longest ms without a payment"
}

tool init --dir "$dir" --shards 1 "$(address 0)" "$(address 1)" "$(address 2)" >/dev/null
key=$(jq -r .api_key "$dir/cluster.json")
for node in 0 1 2; do
  config=$(jq '.tuning += {checkpoint_log_mb: 32}' "$dir/node-$node/node.json")
  echo "$config" >"$dir/node-$node/node.json"
  start $node
done
for node in 0 1 2; do await $node; done

rate=${RATE:-50000}
tool bench --dir "$dir" --payments-alone --batch 500 --linger 20 --minimal --rate "$rate" --warm-up 0 --seconds $((wanted / rate)) \
  --customers "${CUSTOMERS:-1000000}" >"$dir/log-load" 2>&1
tail -1 "$dir/log-load"
tool account create --dir "$dir" payer customer USD --opening-balance 100000 >/dev/null
tool account create --dir "$dir" payee merchant USD >/dev/null
paid=0
ids=()

leader=0
until has_metric $leader leading; do leader=$(((leader + 1) % 3)); done
copy=$(((leader + 1) % 3))
third=$(((leader + 2) % 3))
echo "The store has $(du -sm "$dir/node-$leader/data/stores" | cut -f1) MB"
stop $copy
rm -rf "$dir/node-$copy/data"
start $copy
# It catches up before it listens.
until grep -q 'is FOLLOWING' "${logs[copy]}"; do
  kill -0 "${pids[copy]}"
  sleep 0.1
done
stop $third
! grep -q 'has been compared' "${logs[copy]}" || echo "The copy had been compared already"
probe $leader "$(now)" "A second death beside a new copy"

stop $leader
stop $copy
start $copy
until [[ $(api $copy metrics | grep -c '^payledger_replica_resident_bytes{.* [1-9]') == 1 ]]; do sleep 0.5; done
sleep 10
requested=$(now)
tool cluster force-quorum --dir "$dir/node-$copy" --map "$dir/cluster-map.json" --archive none --accept-data-loss 0 >"$dir/log-request" 2>&1
echo "The force request took $(($(now) - requested)) ms"
key=$(grep -o 'plk_[A-Za-z0-9_-]*' "$dir/log-request" | tail -1)
probe $copy "$requested" "A forced quorum, from the start of the command"

for ((number = 1; number <= paid; number++)); do
  [[ $(pay $copy $number) == "${ids[number]}" ]] || { echo "payment $number has another id now" >&2; exit 1; }
done
balance=$(api $copy v1/accounts/payer | jq .balance)
((balance == 100000 - 100 * paid)) || { echo "the payer has $balance after $paid payments" >&2; exit 1; }
echo "All $paid of the drill's payments were made once"
grep -ho 'The rows of shard [^"]*' "$dir"/log-[0-2]-* || true
