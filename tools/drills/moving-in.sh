#!/usr/bin/env bash
# Moves a made-up ledger into a cluster on this machine, and measures the import's rate and the cut-over's pause. It then has the
# cluster pass `bench`, `verify --history`, a growth and a restore.
#
# Usage: moving-in.sh EMPTY_DIRECTORY ACCOUNTS TRANSACTIONS
# The full size is 60000000 100000000. Each line of the export takes about 130 bytes, and each copy of the ledger about 80 for a record.
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
payledger=${PAYLEDGER:-$here/../../payledger}
work=$1 accounts=$2 transactions=$3
nodes=${NODES:-3} shards=${SHARDS:-8} days=${DAYS:-730} tail_rate=${TAIL_RATE:-25000} port=${PORT:-7600}
node_options=${NODE_OPTIONS:--Xmx2g} import_options=${IMPORT_OPTIONS:--Xmx8g}
java=${JAVA_HOME:+$JAVA_HOME/bin/}java

mkdir -p "$work/export"
cd "$work"
trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
now() { date +%s.%N; }
since() { awk -v from="$1" -v to="$(now)" 'BEGIN { printf "%.1f", to - from }'; }
site() { echo "127.0.0.1:$((port + 2 * $1))"; }
pids=()
start() {
  PAYLEDGER_JAVA_OPTS=$node_options "$payledger" node --dir "$1" &>>"$1.log" &
  pids+=($!)
}
stop_nodes() { kill "${pids[@]}" && wait "${pids[@]}" || true; pids=(); }
await() { until "${@:2}"; do kill -0 "$1"; sleep 0.1; done; }

"$java" -Xmx2g "$here/OldLedger.java" export "$accounts" "$transactions" "$days" "$tail_rate" >last-file &
old=$!
await $old test -s export/history-written
history=$(<export/history-written)

# shellcheck disable=SC2046 # Each site is a word.
"$payledger" init --import --dir prod --shards "$shards" --archive "$PWD/archive" $(for ((i = 0; i < nodes; i++)); do site $i; done) >/dev/null
for ((i = 0; i < nodes; i++)); do start "prod/node-$i"; done

began=$(now)
PAYLEDGER_JAVA_OPTS=$import_options "$payledger" import run --dir prod --from export --work work &
builder=$!
await $builder test -e "work/ids/$history.jsonl"
seconds=$(since "$began")
awk -v records=$((accounts + transactions)) -v seconds="$seconds" '/VmHWM/ {
  printf "RESULT Built %d records, and checked every balance, in %.1f s: %d a second, in %d MB\n", records, seconds, records / seconds, $2 / 1024
}' "/proc/$builder/status"

await $builder grep -q "copied up to file $history\"" "prod/node-$((nodes - 1)).log"
for ((i = 1; i <= history; i++)); do rm "export/$i.jsonl"; done
touch export/caught-up
sleep "${TAIL_SECONDS:-20}"
began=$(now)
touch export/stop
wait $old
"$payledger" import finish --dir prod --work work --file "$(<last-file)"
finished=$(since "$began")
wait $builder
"$payledger" transfer --dir prod --timeout 600 --key first funding:USD shop-0 1 USD >/dev/null
echo "RESULT From the old system's stop, finish ended after $finished s, and the first transfer after $(since "$began") s"
[[ -z ${ONLY_MEASURE:-} ]] || exit 0
rm -r work

"$payledger" bench --dir prod --rate "${BENCH_RATE:-2000}" --warm-up 5 --seconds 15 --customers 10000 --merchants 100
"$payledger" verify --dir prod --history

"$payledger" cluster add --dir prod "$(site "$nodes")"
start "prod/node-$nodes"
"$payledger" cluster shards --dir prod $((shards + 1))
"$payledger" cluster wait --dir prod
"$payledger" verify --dir prod --history

sleep 10
stop_nodes
rm -r prod
"$payledger" restore --copy --from archive --dir restored "$(site 0)" >/dev/null
start restored/node-0
"$payledger" verify --dir restored --timeout 600 --history
echo "RESULT The ledger has passed bench, verify, a growth and a restore"
