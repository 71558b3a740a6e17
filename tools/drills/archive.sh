#!/usr/bin/env bash
# Measures the archive. It runs the standard mix on a new local cluster, kills every node, restores the ledger from the
# archive alone, and verifies it. Usage: archive.sh [RATE [SECONDS]], from the root of the checkout.
set -euo pipefail

dir=$PWD/.payledger-archive
port=${PORT:-7400}
mkdir "$dir"
up=
trap '[[ -z $up ]] || { kill $up 2>/dev/null; wait $up; } || true; rm -rf "$dir"' EXIT

start() {
  ./payledger up "$@" >"$dir/up.log" 2>&1 &
  up=$!
  until grep -qs ^ready "$dir/up.log"; do
    kill -0 $up || { cat "$dir/up.log" >&2 && exit 1; }
    sleep 0.2
  done
}

start --dir "$dir/old" --port "$port" --archive "$dir/archive"
./payledger bench --dir "$dir/old" --client --customers 200000 --rate "${1:-25000}" --warm-up 0 --seconds 3600 >"$dir/bench.log" 2>&1 &
bench=$!
disown $bench
until grep -qs '^2 s ' "$dir/bench.log"; do
  kill -0 $bench || { cat "$dir/bench.log" >&2 && exit 1; }
  sleep 0.2
done

worst=0
for ((end = SECONDS + ${2:-30}; SECONDS < end; )); do
  restorable=$(./payledger status --json --dir "$dir/old" | grep -oE '"restorable_until" *: *"[^"]+' | cut -d'"' -f4) || true
  lag=$(($(date +%s%3N) - $(date -d "${restorable:?no time is restorable}" +%s%3N)))
  worst=$((lag > worst ? lag : worst))
done
echo "restorable_until was at most $worst ms behind"
for node in 0 1 2; do curl -s "http://127.0.0.1:$((port + node))/metrics"; done | awk '
  /^payledger_archive_(requests|written)|^payledger_payments_total.*applied/ { sum[$1] += $2 }
  END { for (name in sum) printf "%s %d\n", name, sum[name] | "sort" }'
echo "after $SECONDS s, on $(find "$dir/archive" -name 'shard-*' | wc -l) shards"

# shellcheck disable=SC2046
kill -9 $(cat "$dir"/old/node-*/pid) $bench
lost=$(date +%s%3N)
kill $up
wait 2>/dev/null || true
rm -rf "$dir/old" "$dir/up.log"

began=$SECONDS
./payledger restore --from "$dir/archive" --dir "$dir/new" --fetch-on-nodes \
  "127.0.0.1:$port" "127.0.0.1:$((port + 2))" "127.0.0.1:$((port + 4))" >"$dir/restore.log"
restored=$(grep -oE 'as of [^ ]+Z' "$dir/restore.log" | cut -d' ' -f3)
echo "the restored ledger lacks the last $((lost - $(date -d "$restored" +%s%3N))) ms"
start --dir "$dir/new"
echo "it served after $((SECONDS - began)) s"
./payledger verify --dir "$dir/new" 2>/dev/null
