#!/usr/bin/env bash
# Loads a cluster whose regions are far apart, through the Java client, and prints the longest wait after a fault or a command.
# East and central are a round trip of NEAR_MS apart, and any other two FAR_MS. A relay for each link delays loopback TCP, and a link
# is cut by pausing its relay. Needs Linux, curl, and 300 ports from PORT (default 7400).
#
#   [RATE=1000] [PER_REGION=1] [SHARDS=3] [NEAR_MS=12] [FAR_MS=70] [KEEP=DIR] tools/drills/regions.sh DRILL
#
#   steady    Nothing fails, and the client is in east. With LISTED=no the cluster lists no regions.
#   kill      East's nodes are killed, and the archive goes with them. The client is in central, as for the next three.
#   cut       East is cut off, with the archive, and later returns.
#   switch    The lead moves to central, and back.
#   replace   East is killed, and south takes its place.
#   stretch   A cluster of three nodes in east is stretched to central and west. The client is in east.
set -euo pipefail

drill=${1:-}
[[ $drill =~ ^(steady|kill|cut|switch|replace|stretch)$ ]] || { sed -n '2,/^set /s/^# \{0,1\}//p' "$0" >&2 && exit 2; }
payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}
port=${PORT:-7400}
dir=$(mktemp -d -p "$PWD")
trap 'kill -9 ${pids[@]} ${relays[@]} ${bench:-} 2>/dev/null || true; [[ -z ${KEEP:-} ]] || cp "$dir"/log-* "$KEEP"; rm -rf "$dir"' EXIT

names=(east central west south)
pids=()
relays=()
# Each node's region. Those after the founders join later.
regions=()
if [[ $drill == stretch ]]; then
  regions=(0 0 0 1 2)
  founders=3
else
  founders=$((3 * ${PER_REGION:-1}))
  for ((node = 0; node < founders; node++)); do regions+=($((node % 3))); done
  [[ $drill != replace ]] || for ((node = 0; node < founders; node += 3)); do regions+=(3); done
fi
[[ $drill == steady || $drill == stretch ]] && home=0 || home=1

# The port at which a region reaches a node's API. Its peers' port is the next.
port_from() { echo $((port + 2 * $2 + ($1 == regions[$2] ? 0 : 60 * ($1 + 1)))); }
site() { echo "127.0.0.1:$((port + 2 * $1))@${names[regions[$1]]}"; }
nodes_in() { for node in "${!regions[@]}"; do ((regions[node] != $1)) || echo "$node"; done; }
urls() { for ((node = 0; node < $1; node++)); do echo "http://127.0.0.1:$(port_from "$home" "$node")"; done | paste -sd,; }
operator() { "$payledger" "$@" --dir "$dir" --url "http://127.0.0.1:$((port + 2 * home))"; }

relay() {
  local routes=() ends from node offset
  for ends in "$1 $2" "$2 $1"; do
    from=${ends% *}
    for node in $(nodes_in "${ends#* }"); do
      for offset in 0 1; do routes+=($(($(port_from "$from" "$node") + offset)) $((port + 2 * node + offset))); done
    done
  done
  "$jdk/bin/java" -Xmx256m -XX:+UseSerialGC "$(dirname "$0")/Delay.java" \
    $(($1 + $2 == 1 ? ${NEAR_MS:-12} : ${FAR_MS:-70})) "${routes[@]}" &
  relays[4 * $1 + $2]=$!
  disown
}

start() {
  local overrides='' other
  for other in "${!regions[@]}"; do
    overrides+="${overrides:+, }\"$other\": \"127.0.0.1:$(($(port_from "${regions[$1]}" "$other") + 1))\""
  done
  sed -i "1s/{/{\"peer_overrides\": {$overrides},/" "$dir/node-$1/node.json"
  PAYLEDGER_JAVA_OPTS=${NODE_OPTS:--Xms1g -Xmx1g} "$payledger" node --dir "$dir/node-$1" >"$dir/log-$1" 2>&1 &
  pids[$1]=$!
  disown
}

await() { until curl -sf "http://127.0.0.1:$((port + 2 * $1))/health" >/dev/null; do kill -0 "${pids[$1]}"; sleep 0.2; done; }

join_the_rest() {
  for ((node = founders; node < ${#regions[@]}; node++)); do
    operator cluster add "$(site $node)" >/dev/null
    start $node
  done
  for ((node = founders; node < ${#regions[@]}; node++)); do await $node; done
  until ! operator status | grep -q joining; do sleep 0.5; done
}

seconds_measured() { grep -c '^[0-9]* s ' "$dir/log-load" || true; }

# Returns three seconds into the load's measured time.
load() {
  : >"$dir/log-load"
  # shellcheck disable=SC2086 # The options are split into words on purpose.
  "$payledger" bench --dir "$dir" --url "$(urls $founders)" --client --rate "${RATE:-1000}" --customers "${CUSTOMERS:-3000}" \
    --merchants 300 --warm-up "${WARM_UP:-30}" --seconds "$1" ${LOAD_OPTS:-} >"$dir/log-load" 2>&1 &
  bench=$!
  until (($(seconds_measured) >= 3)); do kill -0 "$bench"; sleep 0.1; done
  from=3
}

# Prints the longest wait, in ms, in each second since the last call, and then the regions' status.
waits() {
  local to
  to=$(seconds_measured)
  grep '^[0-9]* s ' "$dir/log-load" | sed -n "$((from + 1)),${to}s/.*max *\([0-9,]*\).*/\1/p" | tr -d , |
    awk -v what="$1" '{ all = all " " $1; if ($1 > most) most = $1 } END { print what ": " most " ms (" all " )" }'
  operator status | grep -E '^(region|east|central|west|south) ' || true
  from=$(seconds_measured)
}

lose_the_archive() { mv "$dir/archive" "$dir/lost" && touch "$dir/archive"; }
kill_east() { for node in $(nodes_in 0); do kill -KILL "${pids[node]}"; done; }

# The Java on the path may be too old for the relay.
jdk=$(PAYLEDGER_JAVA_OPTS=-XshowSettings:properties "$payledger" --version 2>&1 | sed -n 's/^ *java.home = //p')
for ((one = 0; one < regions[-1]; one++)); do
  for ((other = one + 1; other <= regions[-1]; other++)); do relay $one $other; done
done
[[ $drill == stretch || ${LISTED:-} == no ]] && listed=() || listed=(--regions "east,central,west")
mapfile -t sites < <(for ((node = 0; node < founders; node++)); do site $node; done)
mkdir "$dir/archive"
"$payledger" init --dir "$dir" --shards "${SHARDS:-3}" --archive "$dir/archive" "${listed[@]}" "${sites[@]}" >/dev/null
sleep 3
for ((node = 0; node < founders; node++)); do start $node; done
for ((node = 0; node < founders; node++)); do await $node; done
((${#listed[@]} == 0)) || operator cluster regions east,central,west >/dev/null 2>&1

case $drill in
steady)
  load "${SECONDS_MEASURED:-20}"
  ;;
kill)
  load 15
  kill_east
  lose_the_archive
  sleep 8
  waits "east killed"
  ;;
cut)
  load 100
  kill -STOP "${relays[1]}" "${relays[2]}"
  lose_the_archive
  sleep 10
  waits "east cut off"
  rm "$dir/archive" && mv "$dir/lost" "$dir/archive"
  kill -CONT "${relays[1]}" "${relays[2]}"
  sleep 75
  waits "east back"
  ;;
switch)
  load 35
  for order in central,east,west east,central,west; do
    operator cluster regions $order >/dev/null 2>&1
    sleep 3
    waits "switched to $order"
  done
  ;;
replace)
  load 90
  kill_east
  sleep 5
  waits "east killed"
  join_the_rest
  waits "south joined"
  operator cluster regions central,west,south
  operator cluster drain --zone east
  waits "east replaced"
  ;;
stretch)
  load 90
  join_the_rest
  operator cluster regions east,central,west
  waits stretched
  ;;
esac
wait "$bench" || { tail -20 "$dir/log-load" && exit 1; }
sed -n '/offered for/,$p' "$dir/log-load"
