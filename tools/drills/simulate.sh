#!/usr/bin/env bash
# Runs seeds of the whole-node simulation on every core. Build with `./mvnw -DskipTests package` first.
# Usage: simulate.sh FIRST COUNT, where a count of 1 prints that seed's log, or simulate.sh syncs MOST_SEEDS [PATTERN].
# JAVA_OPTS goes to each JVM, CORES is how many run at once, and STEP is the distance between seeds.
# A JVM stops after MOST_FAILURES.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
classes=$root/tools/target/test-classes:$root/tools/target/classes:$root/simulator/target/classes
step=${STEP:-1}
# With less inlining a JVM spends less of its first minutes compiling.
# shellcheck disable=SC2206
java=("${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:ActiveProcessorCount=1 -XX:+UseSerialGC -Xmn300m -Xmx1800m
  -XX:+UseCompactObjectHeaders -XX:FreqInlineSize=100 -XX:MaxInlineLevel=6 -XX:InlineSmallCode=1000
  --enable-native-access=ALL-UNNAMED "-Dsimulation.step=$step" ${JAVA_OPTS:-} -cp "$classes:$root/tools/target/lib/*")
[[ $1 != syncs ]] || exec "${java[@]}" org.payledger.tools.simulation.RemovedSyncs "${@:2}"

# Each core has its own JVM, since freeing memory outside the heap stops all of a JVM's threads. Killed stores leave some of
# that memory behind, so a JVM runs at most 2,500 seeds.
cores=${CORES:-$(getconf _NPROCESSORS_ONLN)}
chunk=$((($2 + cores - 1) / cores))
chunk=$((chunk > 2500 ? 2500 : chunk < 20 ? 20 : chunk))
exec 3>&1
for ((at = 0; at < $2; at += chunk)); do
  left=$(($2 - at))
  # A count of 1 would print the seed's log, so a lone last seed joins the chunk before it.
  ((left > chunk + 1)) || chunk=$left
  echo "$(($1 + at * step)) $chunk ${MOST_FAILURES:-20}"
done | xargs -n 3 -P "$cores" "${java[@]}" org.payledger.tools.simulation.Seeds | while IFS= read -r line; do
  # Failures go round awk, which may read nothing until its buffer is full.
  if [[ $line == *" seeds passed and "* ]]; then echo "$line"; else echo "$line" >&3; fi
done | awk '
  # Adds up the counts that each JVM ends with.
  {
    passed += $1; failed += $5; ofRequests = 0
    for (i = 6; i <= NF; i++) {
      if ($i == "Force") ofRequests = 1
      word = $i; gsub(/[{},.]/, "", word)
      if (split(word, pair, "=") != 2) continue
      if (ofRequests) { requests[pair[1]] += pair[2]; given += pair[2] } else reached[pair[1]] += pair[2]
    }
  }
  END {
    for (name in reached) printf "seeds  %-42s %7d %5.1f%%\n", name, reached[name], 100 * reached[name] / passed | "sort"
    for (name in requests) printf "force  %-42s %7d %5.1f%%\n", name, requests[name], 100 * requests[name] / given | "sort"
    close("sort")
    if (passed + failed) print "In all,", passed, "seeds passed and", failed, "failed"
  }'
