#!/usr/bin/env bash
# The steps of a measurement on separate machines. Each machine runs its own step from a copy of the kit, and needs a JDK and xz.
# It starts nothing on another machine, and causes no fault.
#
# In a checkout:
#   machines.sh kit KIT [CHECKOUT]                               packs a build, of this checkout or another, with this script
#   machines.sh rehearse NODES 'INIT OPTIONS' 'BENCH OPTIONS'    runs a cluster and two generators on this machine
# From the kit:
#   machines.sh plan PLAN 'INIT OPTIONS' HOST[:PORT]...          once, with --archive; each third of the hosts is a zone
#   machines.sh node PLAN DATA HOST[:PORT]                       on that host, until it is stopped; DATA is on its own disk
#   machines.sh load PLAN RUN I N 'BENCH OPTIONS'                on generator I of N; each RUN needs a new name
#   machines.sh peak|faults|top|alone PLAN I N ['BENCH OPTIONS'] the same, with one of the loads below
#   machines.sh begun LOG                                        waits until the load that writes LOG is being measured
#   machines.sh result LOG                                       waits for its end, and prints its backlogs and results
#   machines.sh watch SECONDS                                    on any machine, beside a load: its CPU use and packets
#
# The loads, for all generators together:
#   peak    25,000 payments a second of the mix, and the flash sale, with 60 million ACCOUNTS
#   faults  25,000 a second for 180 s. Cut the zones off from each other from 10 s to 40 s, and cut ten nodes' power at 100 s
#   top     a step for each of RATES
#   alone   payments alone, in batches, flat out
#
# TUNING='"packet_micros": 250' changes a node's tuning, and PORT is a rehearsal's first.
set -euo pipefail

here=$(cd "$(dirname "$0")" && pwd)
payledger=$here/bin/payledger

kit() {
  local checkout=${2:-$here/../..}
  "$checkout/payledger" --version
  mkdir -p "$1"
  mkdir "$1/bin" "$1/lib"
  cp "$checkout/payledger" "$1/bin"
  cp "$checkout"/tools/target/*.jar "$checkout"/tools/target/lib/*.jar "$1/lib"
  cp "$0" "$1"
}

plan() {
  local dir=$1 options=$2 hosts=("${@:3}") sites=() i zone
  local third=$(((${#hosts[@]} + 2) / 3))
  for ((i = 0; i < third; i++)); do
    for ((zone = 0; zone * third + i < ${#hosts[@]}; zone++)); do sites+=("${hosts[zone * third + i]}@zone-$zone"); done
  done
  # shellcheck disable=SC2086 # The options are split into words on purpose.
  "$payledger" init --dir "$dir" $options "${sites[@]}" | sed -n 1p
  printf '%s\n' "${sites[@]%@*}" >"$dir/hosts"
  # Each node's directory has the whole map, so those of 1,000 nodes take 170 MB.
  (cd "$dir" && tar -c --remove-files node-* | xz -1 >nodes.tar.xz)
}

node() {
  local dir=$1 data=$2 line
  # A restart keeps the data, and must not get the founding records again.
  if [[ ! -e $data/node.json ]]; then
    line=$(grep -nFx "$3" "$dir/hosts") || { echo "$3 is not in $dir/hosts" >&2 && exit 2; }
    mkdir -p "$data"
    tar -xf "$dir/nodes.tar.xz" -C "$data" --strip-components 1 "node-$((${line%%:*} - 1))"
    sed -i "1s/{/{\"tuning\": {${TUNING:-}},/" "$data/node.json"
    sync -f "$data"
  fi
  exec "$payledger" node --dir "$data"
}

# Among many machines, one that holds nothing may well be down.
has_leaders() {
  { "$payledger" status --dir "$1" 2>&1 || true; } |
    awk '$1 == "SHARD" { table = 1; next } !NF { table = 0 } table { shards++; led += $3 ~ /^[0-9]+$/ } END { exit !shards || led < shards }'
}

load() {
  local dir=$1 run=$2 generator=$3 generators=$4 options=$5 status=0
  until has_leaders "$dir" || ((SECONDS > 180)); do sleep 2; done
  ((SECONDS <= 180)) || "$payledger" status --dir "$dir" | grep '^Problem' || true
  # A virtual machine is slow to touch memory for the first time, which would count as the cluster's latency.
  export PAYLEDGER_JAVA_OPTS=${PAYLEDGER_JAVA_OPTS--XX:InitialRAMPercentage=20 -XX:+AlwaysPreTouch}
  # shellcheck disable=SC2086
  "$payledger" bench --dir "$dir" --run "$run" --generator "$generator" --generators "$generators" $options || status=$?
  echo "ended with status $status"
  return $status
}

peak() {
  load "$1" "${RUN:-peak}" "$2" "$3" "--client --rate $((25000 / $3)) --flash-sale $((6000 / $3)) \
    --customers $((${ACCOUNTS:-60000000} / $3)) --warm-up 120 --seconds 60 ${4:-}"
}

faults() {
  load "$1" "${RUN:-faults}" "$2" "$3" "--client --rate $((25000 / $3)) --in-flight $((2000000 / $3)) \
    --customers $((${ACCOUNTS:-1000000} / $3)) --warm-up 20 --seconds 180 ${4:-}"
}

top() {
  local rates='' rate
  for rate in ${RATES:-100000 175000 250000}; do rates+=,$((rate / $3)); done
  load "$1" "${RUN:-top}" "$2" "$3" "--client --rate ${rates#,} \
    --customers $((${ACCOUNTS:-1000000} / $3)) --warm-up 20 --seconds 40 ${4:-}"
}

alone() {
  load "$1" "${RUN:-alone}" "$2" "$3" "--payments-alone --batch 1000 --minimal --flat-out \
    --in-flight $((5000 * $(wc -l <"$1/hosts") / $3)) --customers $((${ACCOUNTS:-1000000} / $3)) --warm-up 50 --seconds 30 ${4:-}"
}

await() {
  until grep -qsE "$2" "$1"; do sleep 0.2; done
}

begun() {
  await "$1" '^(1 s |ended with)'
  tail -n 1 "$1"
}

# A backlog is a spell of seconds that each had no answer, or an answer that had taken over a second. It began when the
# oldest of those payments was due, since other shards' answers go on while one shard is down.
result() {
  await "$1" '^ended with'
  awk '$2 == "s" && $4 == "payments/s" {
      gsub(",", "", $3)
      if ($3 + 0 > 0 && $10 <= 1000) { report(); next }
      due = $1 - int($10 / 1000)
      if (!to || due < from) from = due
      if ($3 == 0) silent = $1
      to = $1
      next
    }
    function report() {
      if (to) print "backlog from " from " s to " to " s" (silent ? ", with no answers until " silent " s" : "")
      to = silent = 0
    }
    $1 != "warm-up" { report(); print }' "$1"
  grep -qx 'ended with status 0' "$1"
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
  kit "$scratch"
  local step=$scratch/machines.sh
  for ((i = 0; i < $1; i++)); do hosts+=("127.0.0.1:$((${PORT:-7400} + 2 * i))"); done
  "$step" plan "$scratch/plan" "$2" "${hosts[@]}"
  for ((i = 0; i < $1; i++)); do
    PAYLEDGER_JAVA_OPTS="-XX:ActiveProcessorCount=1 -Xms256m -Xmx256m" \
      "$step" node "$scratch/plan" "$scratch/data-$i" "${hosts[i]}" >"$scratch/log-$i" 2>&1 &
    pids+=($!)
  done
  for i in 0 1; do PAYLEDGER_JAVA_OPTS='' "$step" load "$scratch/plan" rehearsal $i 2 "--client $3" >"$scratch/load-$i" 2>&1 & done
  result "$scratch/load-0"
  watch 1
}

case ${1:-} in
  kit | plan | node | load | peak | faults | top | alone | begun | result | watch | rehearse) "$@" ;;
  *) sed -n '2,/^set/s/^# \?//p' "$0" >&2 && exit 2 ;;
esac
