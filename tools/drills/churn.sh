#!/usr/bin/env bash
# Destroys one node of a loaded local cluster after another, and starts a new one each time with only `node --join`.
# It fails if an answer or a balance is wrong, a request waits over a second, or `status` or `verify` does not end clean.
# Needs Linux, curl, NODES times HEAP of memory and as much again, and 2 * (NODES + TURNS) ports from PORT.
#
#   [NODES=24] [TURNS=10] [PERIOD=120] [RATE=5000] [CUSTOMERS=100000] [HEAP=1g] [TLS=1] [PORT=7400] [LOGS=DIR] tools/drills/churn.sh
#
# NODES is a multiple of three, and PERIOD is the seconds between two losses. Every other new node has its forerunner's address.
set -euo pipefail

payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}
nodes=${NODES:-24} turns=${TURNS:-10} period=${PERIOD:-120}
zones=(a b c)
dir=$(mktemp -d -p .)
logs=${LOGS:-$dir}
mkdir -p "$logs"
trap 'kill -9 $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$dir"' EXIT

scheme=http init=() token=() curl=(curl -sf -o /dev/null)
if [[ ${TLS:-} ]]; then
  scheme=https init=(--tls) token=(--host 127.0.0.1) curl+=(--cacert "$dir/ca.pem")
fi

# Each place in the cluster has a machine, with a directory, an address and a process.
homes=() addresses=() pids=()

address() { echo "127.0.0.1:$((${PORT:-7400} + 2 * $1))"; }

start() {
  PAYLEDGER_JAVA_OPTS="-Xms${HEAP:-1g} -Xmx${HEAP:-1g} ${NODE_OPTS:-}" \
    "$payledger" node --dir "${homes[$1]}" "${@:2}" >"$logs/${homes[$1]##*/}.log" 2>&1 &
  pids[$1]=$!
}

is_clean() { "$payledger" status --dir "$dir" >"$logs/status" 2>&1 && ! grep -q 'changing shape' "$logs/status"; }

sites=()
for ((place = 0; place < nodes; place++)); do
  homes[place]=$dir/node-$place addresses[place]=$(address $place)
  sites+=("${addresses[place]}@${zones[place % 3]}")
done
"$payledger" init --dir "$dir" "${init[@]}" "${sites[@]}" >/dev/null
for place in "${!homes[@]}"; do start "$place"; done
for place in "${!homes[@]}"; do
  until "${curl[@]}" "$scheme://${addresses[place]}/health"; do kill -0 "${pids[place]}"; sleep 0.5; done
done
mapfile -t tokens < <(seq -f "$dir/token-%g" 0 $((turns - 1)))
"$payledger" cluster token --dir "$dir" "${token[@]}" "${tokens[@]}" >/dev/null
rm -f "$dir/ca.key"

"$payledger" bench --dir "$dir" --client --customers "${CUSTOMERS:-100000}" --rate "${RATE:-5000}" \
  --seconds $((turns * period + 5)) >"$logs/bench" 2>&1 &
bench=$!
until grep -q '^5 s' "$logs/bench"; do kill -0 "$bench"; sleep 0.2; done

failed=0
for ((turn = 0; turn < turns; turn++)); do
  SECONDS=0
  # The first two turns hit shard 0's nodes. The rest go through the zones and the cells.
  place=$(((turn < 2 ? turn : turn * 7) % nodes))
  kill -9 "${pids[place]}"
  wait "${pids[place]}" 2>/dev/null || true
  rm -rf "${homes[place]}"
  homes[place]=$dir/joined-$turn
  ((turn % 2)) || addresses[place]=$(address $((nodes + turn)))
  start $place --join "$scheme://${addresses[(place + 1) % nodes]}" --token-file "${tokens[turn]}" \
    --zone "${zones[place % 3]}" --address "${addresses[place]}"
  until sleep 2 && is_clean || ((SECONDS >= period)); do :; done
  if ((SECONDS < period)); then
    echo "turn $turn: status was clean after $SECONDS s"
    sleep $((period - SECONDS))
  else
    # The next loss could be a shard's second.
    echo "FAILED: status was not clean $period s after turn $turn" && cat "$logs/status" && exit 1
  fi
done

wait "$bench" || { failed=1 && echo "FAILED: the load" && tail -3 "$logs/bench"; }
summary=$(grep -m 1 'offered for' "$logs/bench" || true)
echo "${summary%, own CPU*}"
[[ $summary =~ longest\ wait\ ([0-9]+) ]] && longest=${BASH_REMATCH[1]}
((${longest:-0} > 0 && longest <= 1000)) || { failed=1 && echo "FAILED: the longest wait must be within 1 s"; }
is_clean || { failed=1 && echo "FAILED: status is not clean" && cat "$logs/status"; }
"$payledger" verify --dir "$dir" >"$logs/verify" 2>&1 || { failed=1 && echo "FAILED: verify" && cat "$logs/verify"; }
((failed)) || echo "Nothing was lost, and status and verify are clean."
exit $failed
