#!/usr/bin/env bash
# Floods a new local cluster that is held to a few cores, from other cores. The further arguments go to
# `payledger chaos overload`. Each row also gets the first node's resident memory and the elections so far.
# docs/testing.md has the results. Needs Linux.
#
#   [NODES=3] tools/drills/overload.sh 0-5 6-31 --seconds 5 20000 50000 100000 300000 300000 50000
set -euo pipefail

payledger=${PAYLEDGER:-$(dirname "$0")/../../payledger}
dir=$(mktemp -d -p .)
PAYLEDGER_JAVA_OPTS=${NODE_OPTS:-} taskset -c "$1" "$payledger" up --dir "$dir/cluster" --nodes "${NODES:-3}" \
  --port "${PORT:-9000}" >"$dir/log" 2>&1 &
up=$!
trap 'kill $up; wait $up || true; rm -rf "$dir"' EXIT
until grep -qs ^ready "$dir/log"; do kill -0 $up && sleep 0.2; done

elections() { cat "$dir"/cluster/node-*/log | grep -c 'is LEADING'; }
before=$(elections)
PAYLEDGER_JAVA_OPTS="-XX:+UseZGC -XX:ZCollectionIntervalMinor=1 -Xlog:gc=off -Dio.netty.leakDetection.level=disabled" \
  taskset -c "$2" "$payledger" chaos overload --dir "$dir/cluster" "${@:3}" | {
  IFS= read -r heading && echo "$heading  resident MB  elections"
  while IFS= read -r row; do
    printf '%s %12d %10d\n' "$row" $(($(ps -o rss= -p "$(<"$dir/cluster/node-0/pid")") / 1024)) $(($(elections) - before))
  done
}
