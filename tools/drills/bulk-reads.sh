#!/usr/bin/env bash
# Times bulk reads beside the standard mix on one-core nodes, and what they add to the payments' p99. Each figure of
# latency is the median of a period's seconds, and a quiet period comes before and after each read. Needs Linux and a
# built checkout. PAYLEDGER and JARS name the launcher and the class path of another release.
#
#   [SHARDS=N] [CUSTOMERS=N] [PERIOD=SECONDS] tools/drills/bulk-reads.sh NODES RATE
set -euo pipefail

drills=$(cd "$(dirname "$0")" && pwd)
export PAYLEDGER=${PAYLEDGER:-$drills/../../payledger}
jars=${JARS:-$drills/../../tools/target/lib/*}
nodes=$1
period=${PERIOD:-12}
dir=$(mktemp -d -p "$PWD")
set -m
(cd "$dir" && exec "$drills/small-nodes.sh" "$nodes" \
  "--run bulk --client --rate $2 --customers ${CUSTOMERS:-1000000} --merchants 5000 --warm-up 0 --seconds 3600") >"$dir/load" 2>&1 &
load=$!
set +m
trap 'kill -- -$load 2>/dev/null || true; wait; rm -rf "$dir"' EXIT

# The readers keep off the nodes' cores, and give way to the load's generator.
mapfile -t cores < <(awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status | tr , '\n' | while IFS=- read -r a b; do seq "$a" "${b:-$a}"; done)
taskset -cp "$(IFS=, && echo "${cores[*]:nodes}")" $$ >/dev/null
renice -n 19 $$ >/dev/null

p99s() { awk '$2 == "s" && $7 == "p99" { print $8 }' "$dir/load"; }

# Runs a command, and prints its last line after the p99 of its last period.
beside() {
  local before result
  before=$(p99s | wc -l)
  result=$("$@" | tail -1)
  p99s | tail -n +$((before + 1)) | tail -n "$period" | sort -n |
    awk -v result="${result:-quiet}" '{ p99[NR] = $1 } END { print "p99 " p99[int(NR / 2) + 1] " ms\t" result }'
}

# The first period warms the reader up.
list() {
  "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseSerialGC -Xmn200m -cp "$jars" "$drills/BulkReads.java" "$cluster" bulk-m0 "$period" "$1" "$1"
}

backups() {
  local start=$SECONDS
  while ((SECONDS - start < period)); do
    rm -rf "$dir/backup"
    "$PAYLEDGER" backup --dir "$cluster" --to "$dir/backup" 2>&1 | sed -n 's/^.* bytes in .*/backup\t&/p'
  done
}

until (($(p99s | wc -l) >= 30)); do kill -0 $load && sleep 1; done
cluster=$(dirname "$dir"/*/cluster.json)
beside sleep $((period / 2))
for read in "list balances" "list feed" backups; do
  # shellcheck disable=SC2086 # The command is split into words on purpose.
  beside $read
  beside sleep $((period / 2))
done
tail -1 "$dir/load"
