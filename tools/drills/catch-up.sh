#!/usr/bin/env bash
# Times how a replica comes back under load: after an absence, with an empty disk, and with its copy interrupted. It
# can end with a restore from a backup. It uses three
# nodes of one core each and one shard. It needs Linux, four cores, jq, and 450 bytes of disk under the current directory for each
# payment. PAYLEDGER names another release's launcher. A round trip is added between all the nodes.
#
#   [CORES='0 1 2 3'] [PORT=7400] [RATE=1000] [AWAY_SECONDS=60] [ROUND_TRIP_MS=0] [PAYLEDGER=...] \
#     tools/drills/catch-up.sh FILL_SECONDS away|empty|restart|leader... [restore]
set -euo pipefail

root=$(cd "$(dirname "$0")/../.." && pwd)
payledger=${PAYLEDGER:-$root/payledger} port=${PORT:-7400}
read -ra cores <<<"${CORES:-0 1 2 3}"
declare -a pid
work=$(mktemp -d -p "$PWD")
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; [[ -n ${KEEP:-} ]] || rm -rf "$work"' EXIT

now() { date +%s.%N; }
since() { awk -v from="$1" -v to="$(now)" 'BEGIN { printf "%.1f s", to - from }'; }
megabytes() { du -sm "$@" 2>/dev/null | awk '{ sum += $1 } END { print sum + 0 }'; }
group() { echo "$work/cluster/node-$1/data/consensus/group-0"; }
metric() { curl -s "127.0.0.1:$((port + 2 * $1))/metrics" | awk -v name="$2" 'index($1, name) == 1 { print int($2) }'; }

start() {
  PAYLEDGER_JAVA_OPTS="-XX:ActiveProcessorCount=1 -Xms1g -Xmx1g ${NODE_OPTS:-}" \
    taskset -c "${cores[$1]}" "$payledger" node --dir "$work/cluster/node-$1" >>"$work/node-$1.log" 2>&1 &
  pid[$1]=$!
}

crash() { kill -9 "${pid[$1]}" && wait "${pid[$1]}" 2>/dev/null || true; }

leader() {
  while sleep 0.1; do
    for node in 0 1 2; do [[ $(metric $node payledger_replica_leading) != 1 ]] || { echo $node && return; }; done
  done
}

bench() { PAYLEDGER_JAVA_OPTS=-Xmx1g exec taskset -c "${cores[3]}" "$payledger" bench --dir "$work/cluster" "$@"; }
logged() { tail -n +"$first_line" "$work/node-$follower.log" | grep -c "$1" || true; }
await() { until (($(logged "$1") > 0)); do sleep 0.1; done; }

# Waits until a third of the store has arrived.
await_part() {
  until (($(megabytes "$(group "$follower")/checkpoints/incoming" || true) > store / 3)); do sleep 0.1; done
}

scenario() {
  local lead began load
  lead=$(leader)
  follower=$((lead == 2 ? 1 : 2))
  store=$(megabytes "$work/cluster/node-$lead/data/stores")
  bench --run "$1-$SECONDS" --client --rate "${RATE:-1000}" --customers 10000 --warm-up 0 \
    --seconds "${LOAD_SECONDS:-100}" >"$work/bench.log" 2>&1 &
  load=$!
  until grep -q '^1 s ' "$work/bench.log"; do kill -0 $load && sleep 0.2; done
  crash "$follower"
  if [[ $1 == away ]]; then
    sleep "${AWAY_SECONDS:-60}"
    echo "away: the leader keeps $(megabytes "$(group "$lead")/log") MB of log"
  else
    rm -rf "$(group "$follower")" "$work/cluster/node-$follower/data/stores"
  fi

  first_line=$(($(wc -l <"$work/node-$follower.log") + 1))
  began=$(now)
  start "$follower"
  if [[ $1 != away ]]; then
    await 'is copying'
    began=$(now)
  fi
  case $1 in
    restart) await_part && crash "$follower" && start "$follower" ;;
    leader) await_part && kill -STOP "${pid[lead]}" && sleep 1 && kill -CONT "${pid[lead]}" ;;
  esac
  await 'is FOLLOWING'
  echo "$1: following after $(since "$began"), with a store of $store MB"
  if (($(logged 'is copying') > 0)); then
    await 'has been compared'
    echo "$1: compared after $(since "$began")"
    tail -n +"$first_line" "$work/node-$follower.log" | grep -E 'copying|has copied' |
      jq -r --argjson began "$began" '"  \(.timestamp / 1000 - $began | round) s: \(.formattedMessage)"'
  fi
  wait $load || { cat "$work/bench.log" && exit 1; }
  grep -m 1 'offered for' "$work/bench.log"
}

# Counts what the command and one new node read, until that node leads.
restore() {
  local began mb_read
  store=$(megabytes "$work/cluster/node-0/data/stores")
  "$payledger" backup --dir "$work/cluster" --to "$work/backup" >/dev/null 2>&1
  for node in 0 1 2; do crash $node; done
  rm -rf "$work/cluster"
  began=$(now)
  mb_read=$(
    taskset -c "${cores[0]}" "$payledger" restore --from "$work/backup" --dir "$work/cluster" "127.0.0.1:$port" >/dev/null 2>&1
    shell=$BASHPID
    echo "$(awk '$1 == "rchar:" { print int($2 / 2^20) }' "/proc/$shell/io")"
  )
  sed -i '1s/{/{"tuning": {"warm_up_seconds": 0},/' "$work/cluster/node-0/node.json"
  start 0
  leader >/dev/null
  echo "restore: leading after $(since "$began"), with a store of $store MB; the command read $mb_read MB, and the node" \
    "$(awk '$1 == "rchar:" { print int($2 / 2^20) }' "/proc/${pid[0]}/io") MB"
}

"$payledger" init --dir "$work/cluster" --shards 1 --replicas 3 127.0.0.1:{$port,$((port + 2)),$((port + 4))} >/dev/null
overrides='' routes=()
if ((${ROUND_TRIP_MS:-0} > 0)); then
  for node in 0 1 2; do
    routes+=($((port + 6 + node)) $((port + 2 * node + 1)))
    overrides+="${overrides:+, }\"$node\": \"127.0.0.1:${routes[-2]}\""
  done
  taskset -c "${cores[3]}" "${JAVA_HOME:+$JAVA_HOME/bin/}java" -Xmx512m "$root/tools/drills/Delay.java" "$ROUND_TRIP_MS" "${routes[@]}" &
fi
for node in 0 1 2; do
  sed -i "1s/{/{\"tuning\": {\"checkpoint_log_mb\": 8, \"warm_up_seconds\": 0}, \"peer_overrides\": {$overrides},/" \
    "$work/cluster/node-$node/node.json"
  start $node
done
leader >/dev/null
(bench --payments-alone --batch 1000 --minimal --flat-out --customers 100000 --warm-up 0 --seconds "$1") >"$work/fill.log" 2>&1
grep '^flat out' "$work/fill.log" | head -1
for name in "${@:2}"; do
  if [[ $name == restore ]]; then restore; else scenario "$name"; fi
done
