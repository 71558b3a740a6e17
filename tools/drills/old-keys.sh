#!/usr/bin/env bash
# Compares a node that has a month of keys, and memory for a quarter of their filters, with an empty one. Each has one core,
# one shard and a heap of 1 GB. The full node's files are dropped from the page cache all the time. It needs Linux, four
# cores, jq, 50 bytes of disk under the current directory for each key, and `./mvnw -Dquick -DskipTests package`.
#
#   [CORES='0 1 2 3'] [PORT=7400] [RATE=3100] [ROUNDS=3] [STEP_SECONDS=45] [BENCH=--client] [LOG=FILE] tools/drills/old-keys.sh 400000000
set -euo pipefail

root=$(cd "$(dirname "$0")/../.." && pwd)
keys=$1 rate=${RATE:-3100} seconds=${STEP_SECONDS:-45}
read -r node_core other_core bench_cores <<<"${CORES:-0 1 2 3}"
declare -A port=([empty]=${PORT:-7400} [full]=$((${PORT:-7400} + 2))) pid
work=$(mktemp -d -p "$PWD")
store=$work/full/node-0/data/stores/shard-0
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$work"' EXIT
old_keys=3000

start() {
  local began=$SECONDS
  PAYLEDGER_JAVA_OPTS="-XX:ActiveProcessorCount=1 -Xms1g -Xmx1g ${NODE_OPTS:-}" \
    taskset -c "$node_core" "$root/payledger" node --dir "$work/$1/node-0" >>"$work/$1.log" 2>&1 &
  pid[$1]=$!
  until curl -s "127.0.0.1:${port[$1]}/metrics" | grep '^payledger_replica_leading.* 1' >/dev/null; do
    kill -0 "${pid[$1]}" || { tail "$work/$1.log"; exit 1; }
    sleep 0.5
  done
  echo "$1: serving after $((SECONDS - began)) s"
}

stop() { kill "${pid[$1]}"; wait "${pid[$1]}" || true; }

# Makes one call for each line of "KEY PATH BODY", and prints its body, whether it was a replay, and its seconds.
call() {
  local name=$1 auth
  auth=$(jq -r .api_key "$work/$name/cluster.json")
  awk -v url="http://127.0.0.1:${port[$name]}" -v auth="$auth" '{
    if (NR > 1) print "next"
    printf "url = %s%s\ndata = %s\nheader = \"Idempotency-Key: %s\"\nheader = \"Authorization: Bearer %s\"\n", url, $2, $3, $1, auth
    print "write-out = \"\\t%header{idempotent-replayed}\\t%{time_total}\\n\""
  }' | taskset -c "$other_core" curl -s "${@:2}" -K -
}

old_payments() {
  for i in $(seq "$1" "$2"); do
    echo "old-$i /v1/payments {\"customer\":\"ann\",\"merchant\":\"shop\",\"amount\":$i,\"fee\":0,\"currency\":\"USD\"}"
  done
}

edit_keys() {
  local classes="$root/storage/target/test-classes:$root/tools/target/lib/*"
  java -cp "$classes" "$root/tools/drills/RelistCheckpoint.java" "$work/full/node-0/data/consensus/group-0/checkpoints" \
    java --enable-native-access=ALL-UNNAMED -Xmx1g -cp "$classes" org.payledger.storage.lsm.OldKeys {} "$@"
}

# Notes how much of the store is in the page cache, and drops it.
evict() {
  taskset -pc "$other_core" $BASHPID >/dev/null
  while sleep 0.2; do
    fincore -bno RES "$store"/* 2>/dev/null | awk '{ sum += $1 } END { print sum }' >>"$work/cached" || true
    for file in "$store"/*; do dd if="$file" iflag=nocache count=0 status=none 2>/dev/null || true; done
  done
}

load() {
  # shellcheck disable=SC2086 # The options are split into words on purpose.
  taskset -c "${bench_cores// /,}" "$root/payledger" bench --dir "$work/$1" --customers 100000 --merchants 5000 --rate "$rate" \
    --warm-up "$2" --seconds "$3" --pids "${pid[$1]}" ${BENCH:---client} >"$work/bench.log" 2>&1 || { cat "$work/bench.log"; exit 1; }
  [[ -z ${LOG:-} ]] || cat "$work/bench.log" >>"$LOG"
  echo "$1: $(grep 'offered for' "$work/bench.log" | head -1)"
}

# Sends the next thousand of the oldest payments again, beside the load.
retry() {
  sleep 20
  old_payments $(($2 * 1000 + 1)) $(($2 * 1000 + 1000)) | call "$1" --rate 30/s >"$work/retries"
  cmp <(cut -f1,2 "$work/retries") <(sed -n "$(($2 * 1000 + 1)),+999p" "$work/$1.paid" | cut -f1 | sed 's/$/\ttrue/')
  cut -f3 "$work/retries" | sort -n | awk -v name="$1" '{ ms[NR] = 1000 * $1 }
    END { printf "%s: the oldest retries: p50 %.1f ms, p99 %.1f ms, longest %.1f ms\n", name, ms[NR / 2], ms[NR * 0.99], ms[NR] }'
}

megabytes() { curl -s "127.0.0.1:${port[full]}/metrics" | awk -v name="payledger_replica_$1_bytes" 'index($1, name) == 1 { printf "%d", $2 / 1e6 }'; }

report() {
  echo "full: $(megabytes disk) MB on disk, $(megabytes index) MB of filters and indexes in memory and $(megabytes paged) MB paged;" \
    "page cache $(sort -n "$work/cached" | awk '{ mb[NR] = $1 / 1e6 } END { printf "p50 %d MB, most %d MB", mb[int(NR / 2)], mb[NR] }');" \
    "the process has $(($(ps -o rss= -p "${pid[full]}") / 1000)) MB"
  : >"$work/cached"
}

summary() { (cd "$store" && echo claims-*.keys); }

for name in empty full; do
  "$root/payledger" init --dir "$work/$name" --shards 1 "127.0.0.1:${port[$name]}" >/dev/null
  # Filters and indexes take 1.45 bytes a key. Of a quarter of that, this leaves over a quarter to the page cache.
  sed -i "1s/{/{\"tuning\": {\"index_memory_mb\": $((keys / 4000000 + 1)), \"warm_up_seconds\": 0},/" "$work/$name/node-0/node.json"
  start $name
  printf '%s\n' 'a /v1/accounts {"id":"ann","kind":"customer","currency":"USD","opening_balance":100000000}' \
    'b /v1/accounts {"id":"shop","kind":"merchant","currency":"USD"}' | call $name >/dev/null
  old_payments 1 $old_keys | call $name >"$work/$name.paid"
done
stop full
edit_keys fill "$keys"
echo "# The first start checks every file and makes the summary"
start full
serving_since=$SECONDS
evict &

echo "# Warming up"
for name in empty full; do load $name 10 $((${ROUNDS:-3} > 0 ? 30 : 1)); done
echo "# Steady"
: >"$work/cached"
sleep 1
for ((round = 0; round < ${ROUNDS:-3}; round++)); do
  for name in empty full; do
    retry $name $round &
    retrying=$!
    load $name 10 "$seconds"
    wait $retrying
  done
done
report

echo "# A seal and an expiry"
stop full
edit_keys ripen $((rate * 100)) $((SECONDS - serving_since + 70))
# The store would otherwise keep the dates that its own manifest has.
files=$(printf "%s\n" "$work"/full/node-0/data/consensus/group-0/checkpoints/*/files | sort -V | tail -1)
ln -f "$files"/*.run "$store" 2>/dev/null || true
cp "$files"/*.manifest "$store/manifest"
start full
load full 10 30
before=$(summary) disk=$(megabytes disk)
: >"$work/cached"
load full 10 $((seconds * 6))
report
echo "full: $(comm -23 <(tr ' ' '\n' <<<"$before" | sort) <(summary | tr ' ' '\n' | sort) | wc -l) of the summary's $(wc -w <<<"$before") files" \
  "were rewritten, and $((disk - $(megabytes disk))) MB were freed"
load empty 10 $((seconds * 6))
