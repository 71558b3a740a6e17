#!/usr/bin/env bash
# Holds a new local cluster to a few cores, and from other cores finds its peak: what it applies when offered more, with
# few requests in flight. Then offers it half of that, three times it for 12 s, and half again. docs/testing.md has the
# results. Needs Linux.
#
#   tools/drills/overload.sh NODE_CORES LOAD_CORES ABOVE_PEAK      such as: 0-2 3-15 90000
set -euo pipefail

payledger=$(dirname "$0")/../../payledger
load_cores=$2
dir=$(mktemp -d -p .)
PAYLEDGER_JAVA_OPTS="-Xms3g -Xmx3g" taskset -c "$1" "$payledger" up --dir "$dir/cluster" --port "${PORT:-9000}" \
  >"$dir/log" 2>&1 &
up=$!
trap 'kill $up; wait $up || true; rm -rf "$dir"' EXIT
until grep -qs ^ready "$dir/log"; do kill -0 $up && sleep 0.2; done

flood() {
  PAYLEDGER_JAVA_OPTS="-XX:+UseParallelGC -Xmn1g -XX:ActiveProcessorCount=12 -Dio.netty.leakDetection.level=disabled" \
    taskset -c "$load_cores" "$payledger" chaos overload --dir "$dir/cluster" "$@"
}
state() {
  echo "leaders elected so far: $(cat "$dir"/cluster/node-*/log | grep -c 'is LEADING');" \
    "resident MB: $(($(ps -o rss= -p "$(<"$dir/cluster/node-0/pid")") / 1024))"
}

peak=$(flood --connections 96 --seconds 7 20000 "$3" "$3" "$3" "$3" | tail -8 | awk '{ sum += $2 } END { print int(sum / NR) }')
echo "peak: $peak payments/s"
state
flood --seconds 4 $((peak / 8)) $((peak / 2)) $((3 * peak)) $((3 * peak)) $((3 * peak)) $((peak / 2))
state
