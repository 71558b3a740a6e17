#!/usr/bin/env bash
# Loads a local cluster whose nodes are each held to one core and the heap of a 4 GiB machine. The load gets the other
# cores. Each further argument is the options of one `payledger bench`. Needs Linux.
# APART_MS puts that round trip between the nodes, and PAYLEDGER names the launcher of another release.
#
#   [SHARDS=N] [REPLICAS=5] [APART_MS=80] [TUNING='"packet_micros": 400'] tools/drills/small-nodes.sh 12 '--rate 25000 --flash-sale 6000'
set -euo pipefail

payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}
nodes=$1
dir=$(mktemp -d -p .)
pids=()
trap 'kill -9 $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; rm -rf "$dir"' EXIT

port=${PORT:-7400}
address() { echo "127.0.0.1:$((port + 2 * $1))"; }
mapfile -t cores < <(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status | tr , '\n' | while IFS=- read -r a b; do seq "$a" "${b:-$a}"; done)
others=$(IFS=, && echo "${cores[*]:nodes}")

overrides=
if [[ ${APART_MS:-} ]]; then
  routes=()
  for ((node = 0; node < nodes; node++)); do
    routes+=($((port + 2 * nodes + node)) $((port + 2 * node + 1)))
    overrides+="${overrides:+, }\"$node\": \"127.0.0.1:${routes[-2]}\""
  done
  # The Java on the path may be too old for the relay.
  jdk=$(PAYLEDGER_JAVA_OPTS=-XshowSettings:properties "$payledger" --version 2>&1 | sed -n 's/^ *java.home = //p')
  taskset -c "$others" "$jdk/bin/java" -Xmx256m "$(dirname "$0")/Delay.java" "$APART_MS" "${routes[@]}" &
fi

mapfile -t addresses < <(for ((node = 0; node < nodes; node++)); do address $node; done)
"$payledger" init --dir "$dir" ${SHARDS:+--shards "$SHARDS"} ${REPLICAS:+--replicas "$REPLICAS"} "${addresses[@]}" >/dev/null
for ((node = 0; node < nodes; node++)); do
  sed -i "1s/{/{\"tuning\": {${TUNING:-}}, \"peer_overrides\": {$overrides},/" "$dir/node-$node/node.json"
  PAYLEDGER_JAVA_OPTS="-XX:ActiveProcessorCount=1 -Xms2g -Xmx2g ${NODE_OPTS:-}" \
    taskset -c "${cores[node]}" "$payledger" node --dir "$dir/node-$node" >"$dir/log-$node" 2>&1 &
  pids+=($!)
done
for ((node = 0; node < nodes; node++)); do
  until curl -sf "http://$(address $node)/health" >/dev/null; do kill -0 "${pids[node]}" && sleep 0.2; done
done

for options in "${@:2}"; do
  echo "# $options"
  # shellcheck disable=SC2086 # The options are split into words on purpose.
  taskset -c "$others" "$payledger" bench --dir "$dir" --pids "$(IFS=, && echo "${pids[*]}")" $options
done
echo "elections: $(cat "$dir"/log-* | grep -c 'is LEADING'); most resident MB: $(($(ps -o rss= -p "${pids[*]}" | sort -n | tail -1) / 1024))"
