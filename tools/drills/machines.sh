#!/usr/bin/env bash
# The steps of a measurement on separate machines. Each machine runs its own step, from a built checkout, with a copy of the
# directory that `plan` wrote. It starts nothing on another machine.
#
#   machines.sh plan DIR 'INIT OPTIONS' HOST[:PORT]...          once; the hosts go round three zones
#   machines.sh node DIR DATA I                                  on node I, until it is stopped; DATA is on its own disk
#   machines.sh load DIR RUN I N 'BENCH OPTIONS'                 on generator I of N; each RUN needs a new name
#   machines.sh watch SECONDS                                    on any machine, beside a load: its CPU use and packets
#   machines.sh rehearse NODES 'INIT OPTIONS' 'BENCH OPTIONS'    all of those on this machine, with two generators
#
# PAYLEDGER names another release's launcher, TUNING='"packet_micros": 250' changes a node's tuning, and PORT is a rehearsal's first.
set -euo pipefail

payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}

plan() {
  local dir=$1 options=$2 sites=() host
  for host in "${@:3}"; do sites+=("$host@zone-$((${#sites[@]} % 3))"); done
  # shellcheck disable=SC2086 # The options are split into words on purpose.
  "$payledger" init --dir "$dir" $options "${sites[@]}"
}

node() {
  local dir=$1 data=$2
  # A restart keeps the data, and must not get the founding records again.
  if [[ ! -e $data/node.json ]]; then
    cp -aT "$dir/node-$3" "$data"
    sed -i "1s/{/{\"tuning\": {${TUNING:-}},/" "$data/node.json"
  fi
  exec "$payledger" node --dir "$data"
}

load() {
  local dir=$1 run=$2 generator=$3 generators=$4 options=$5 tries=0
  until "$payledger" status --dir "$dir" >/dev/null 2>&1; do
    ((++tries < 60)) || "$payledger" status --dir "$dir"
    sleep 2
  done
  # shellcheck disable=SC2086
  "$payledger" bench --dir "$dir" --client --run "$run" --generator "$generator" --generators "$generators" $options
}

# Prints busy ticks, all ticks, and TCP segments sent and received.
counters() {
  awk '$1 == "cpu" { busy = $2 + $3 + $4 + $7 + $8 + $9; all = busy + $5 + $6 }
    $1 == "Tcp:" { received = $11; sent = $12 } END { printf "%.0f %.0f %s %s\n", busy, all, sent, received }' /proc/stat /proc/net/snmp
}

watch() {
  { counters && sleep "$1" && counters; } | xargs | awk -v host="$HOSTNAME" -v seconds="$1" '{
    printf "%s: %.0f%% busy; packets a second: %.0f out, %.0f in\n", host, 100 * ($5 - $1) / ($6 - $2), ($7 - $3) / seconds, ($8 - $4) / seconds }'
}

rehearse() {
  local hosts=() i
  scratch=$(mktemp -d)
  pids=()
  trap 'kill -9 "${pids[@]}" 2>/dev/null || true; wait 2>/dev/null; rm -rf "$scratch"' EXIT
  for ((i = 0; i < $1; i++)); do hosts+=("127.0.0.1:$((${PORT:-7400} + 2 * i))"); done
  plan "$scratch/plan" "$2" "${hosts[@]}" | sed -n 1p
  for ((i = 0; i < $1; i++)); do
    PAYLEDGER_JAVA_OPTS="-XX:ActiveProcessorCount=1 -Xms256m -Xmx256m" \
      "$0" node "$scratch/plan" "$scratch/data-$i" $i >"$scratch/log-$i" 2>&1 &
    pids+=($!)
  done
  load "$scratch/plan" rehearsal 1 2 "$3" >"$scratch/log-generator" &
  local second=$!
  load "$scratch/plan" rehearsal 0 2 "$3"
  wait $second
  watch 1
}

case ${1:-} in
  plan | node | load | watch | rehearse) "$@" ;;
  *) sed -n '2,11s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
