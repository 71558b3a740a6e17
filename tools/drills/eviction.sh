#!/usr/bin/env bash
# Measures what stays on a node whose history leaves for the archive. It runs the standard mix with keys that last 3 minutes,
# beside STRIPE_RATE payments a second that Stripe confirms. It then refunds the oldest payments, and times verify, a new
# replica and a restore.
# Usage: eviction.sh [RATE [SECONDS [NODES [BENCH OPTION...]]]], from the root of the checkout.
set -euo pipefail

rate=${1:-25000} seconds=${2:-120} nodes=${3:-3}
dir=${DIR:-$PWD/.payledger-eviction}
port=${PORT:-7400}
mkdir "$dir"
declare -A pids
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
hosts=()
for ((node = 0; node < nodes; node++)); do hosts+=("127.0.0.1:$((port + 2 * node))"); done

start() {
  ./payledger node --dir "$dir/$1/node-$2" >>"$dir/$1-$2.log" 2>&1 &
  pids[$2]=$!
}
stop() {
  for node in "$@"; do kill "${pids[$node]}"; done
  for node in "$@"; do wait "${pids[$node]}" || true; done
}
await_health() { until ./payledger status --dir "$dir/$1" --timeout 2 &>/dev/null; do sleep 0.2; done; }
metric() { curl -s "http://${hosts[$1]}/metrics" | awk -v name="$2" '$0 ~ "^" name { sum += $NF } END { printf "%.0f", sum }'; }
sample() {
  local paid=0
  for ((node = 0; node < nodes; node++)); do paid=$((paid + $(metric $node 'payledger_payments_total.*applied'))); done
  echo "$SECONDS s: $paid payments, $(metric 0 payledger_replica_disk_bytes) B of store," \
    "$(metric 0 payledger_replica_index_bytes) B of indexes, $(awk '/VmRSS/ { print $2 }' "/proc/${pids[0]}/status") kB resident"
}
timed() {
  local began
  began=$(date +%s%3N)
  "${@:2}" >"$dir/timed.log" 2>&1 || { cat "$dir/timed.log" >&2 && exit 1; }
  echo "$1: $(($(date +%s%3N) - began)) ms"
}
load() {
  ./payledger bench --dir "$dir/old" --warm-up 0 --seconds "$seconds" "${@:2}" >"$dir/$1.log" 2>&1 &
  pids[$1]=$!
}
call() { curl -sS --fail-with-body -H "Authorization: Bearer $key" "http://${hosts[0]}/v1/$1" "${@:2}"; }
from_stripe() {
  local now event='{"id": "evt", "type": "'"$1"'", "data": {"object": {"currency": "gbp", "status": "succeeded", '"$2"'}}}'
  now=$(date +%s)
  call notifications/stripe --json "$event" \
    -H "Stripe-Signature: t=$now,v1=$(printf %s "$now.$event" | openssl dgst -r -sha256 -hmac "$secret" | cut -d' ' -f1)" |
    grep -q '"applied"'
}

./payledger init --dir "$dir/old" --shards 2 --archive "$dir/archive" --hot-days 0 "${hosts[@]}" >/dev/null
grep -rl retention_micros "$dir/old" | xargs sed -i -E 's/("(window|retention|pending)_micros" *: *)[0-9]+/\160000000/g'
for options in "$dir"/old/node-*/jvm.options; do printf '%s\n' -Xms512m -Xmx512m >>"$options"; done
# Filters and indexes would otherwise grow until the whole machine's memory was short.
sed -i '1s/{/{"tuning": {"index_memory_mb": 64},/' "$dir"/old/node-*/node.json
./payledger processor stripe --dir "$dir/old" >"$dir/stripe-api.log" &
until grep -qs ^ready "$dir/stripe-api.log"; do kill -0 $! && sleep 0.2 || exit 1; done
for ((node = 0; node < nodes; node++)); do start old $node; done
await_health old
key=$(grep -oE 'plk_[0-9a-f]+' "$dir/old/cluster.json" | head -1)
secret=$(grep -oE 'whsec_[^"]+' "$dir/old/cluster.json")
call accounts --json '{"id": "ann", "kind": "customer", "currency": "GBP", "opening_balance": 20000}' >/dev/null
call accounts --json '{"id": "shop", "kind": "merchant", "currency": "GBP"}' >/dev/null
oldest=()
for number in {0..19}; do
  oldest+=("$(call payments -H "Idempotency-Key: old-$number" \
    --json '{"customer": "ann", "merchant": "shop", "amount": 1000, "fee": 0, "currency": "GBP"}' | grep -oE 'pay_[0-9a-f]+')")
  from_stripe charge.succeeded '"id": "ch_'"$number"'", "amount": 1000, "captured": true, "amount_captured": 1000,
    "metadata": {"payledger_payment": "'"${oldest[number]}"'"}'
done
load bench --client --customers 200000 --rate "$rate" "${@:4}"
# At a lower rate, it would retry keys that have expired.
load stripe --stripe --batch 200 --linger 20 --threads 1 --connections 1024 --customers 1000 --merchants 100 --currency EUR \
  --rate "${STRIPE_RATE:-800}"
while kill -0 "${pids[bench]}" 2>/dev/null; do
  sleep 30
  sample
  # The archive shares this disk, and would keep its log for a month.
  find "$dir"/archive/cluster-* -path '*/log/*' -mmin +1 -delete 2>/dev/null || true
done
for name in bench stripe; do
  wait "${pids[$name]}" || { tail -20 "$dir/$name.log" >&2 && exit 1; }
  tail -12 "$dir/$name.log"
done

sleep 220
sample
echo "$(du -sb "$dir"/archive/ledger-* | cut -f1) B of volumes"
for number in "${!oldest[@]}"; do
  payment=${oldest[number]}
  call "payments/$payment" -o /dev/null -w 'look-up %{time_total} s'
  if ((number % 2)); then
    from_stripe refund.created '"id": "re_'"$number"'", "amount": 7, "charge": "ch_'"$number"'"'
    echo ', refund by Stripe'
  else
    call refunds -H "Idempotency-Key: back-$number" --json '{"payment": "'"$payment"'", "amount": 7}' \
      -o /dev/null -w ', refund %{time_total} s\n'
  fi
done
call accounts/ann | grep -q '"balance":140,' || { echo 'The oldest payments were not refunded.' >&2 && exit 1; }
timed verify ./payledger verify --dir "$dir/old"
timed 'verify --history' ./payledger verify --history --dir "$dir/old"
if ((nodes > 1)); then
  stop 1
  rm -rf "$dir/old/node-1/data"
  start old 1
  timed 'a node on an empty disk' await_health old
fi

# Most of a backup's volumes are there from the one before.
mkdir "$dir/backups"
cp -al "$dir"/archive/ledger-* "$dir/backups"
timed backup ./payledger backup --dir "$dir/old" --to "$dir/backups"
stop $(seq 0 $((nodes - 1)))
rm -rf "$dir/old"
timed restore ./payledger restore --from "$dir/backups" --archive "$dir/backups" --dir "$dir/new" "${hosts[@]}"
for ((node = 0; node < nodes; node++)); do start new $node; done
timed 'its start' await_health new
