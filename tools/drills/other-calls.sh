#!/usr/bin/env bash
# Times every call but the main job's, over HTTP, through the Java client and as a command, on a new local cluster. The
# ledger has SIZE times 100,000 customers and 300,000 payments. Each line is an interface, a call and its median in ms.
# Needs jq and an unpacked release.
#
#   tools/drills/other-calls.sh /opt/payledger 10
set -euo pipefail

release=$1
size=${2:-1}
payledger=$release/bin/payledger
dir=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
export PAYLEDGER_CLUSTER=$dir/cluster/cluster.json

# Runs a command some times. RUN in its arguments stands for the number of the run.
timed() {
  local name=$1 runs=$2 run start
  shift 2
  for ((run = 0; run < runs; run++)); do
    start=$(date +%s%N)
    "$payledger" "${@//RUN/$run}" >"$dir/out" 2>"$dir/err" || { cat "$dir/err" >&2 && exit 1; }
    echo $((($(date +%s%N) - start) / 1000000))
  done | sort -n | sed -n "$((runs / 2 + 1))s/^/command\t$name\t/p"
}

"$payledger" up --dir "$dir/cluster" --port 0 >"$dir/up" 2>&1 &
until grep -q ready "$dir/up"; do kill -0 $! && sleep 0.1; done
# The first command of an installation prepares for the others.
"$payledger" status >/dev/null
"$payledger" bench --customers $((size * 100000)) --rate 30000 --seconds $((size * 10)) --warm-up 0 --payments-alone \
  --batch 1000 --linger 20 --other-calls --json 2>"$dir/err" |
  jq -r '.other_calls[] | ["HTTP", .request, .p50_ms] | @tsv'

timed "export balances" 3 export balances
customer=$(grep -m1 -o '^[a-z0-9]*-c1,' "$dir/out" | tr -d ,)
merchant=${customer%-c1}-m0
"${JAVA_HOME:+$JAVA_HOME/bin/}java" -cp "$release/lib/*" "$(dirname "$0")/ClientCalls.java" "$PAYLEDGER_CLUSTER" "$customer" "$merchant"

timed --version 5 --version
timed status 5 status
timed "account create" 5 account create newRUN customer USD
timed pay 5 pay "$customer" "$merchant" 100 USD --key orderRUN
timed show 5 show --key orderRUN
timed snapshot 5 snapshot
timed "statement, 1,000 rows" 5 statement "$merchant" --limit 1000
timed "statement, all rows" 3 statement "$merchant" --limit 100000000
timed "statement, all rows as CSV" 3 statement "$merchant" --format csv
timed trial-balance 5 trial-balance
timed "payments by reference" 5 payments --reference orderRUN
timed "payments, all rows" 3 payments --merchant "$merchant" --limit 100000000
timed "export entries" 1 export entries
timed "export balances as a workbook" 1 export balances -o "$dir/balances.xlsx"
{ echo id,kind,currency && seq -f 'imported%.0f,customer,USD' $((size * 100000)); } >"$dir/accounts.csv"
timed "account import" 1 account import "$dir/accounts.csv"
timed verify 1 verify
timed backup 1 backup --to "$dir/backup"
