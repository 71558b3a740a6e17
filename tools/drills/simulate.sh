#!/usr/bin/env bash
# Runs seeds of the whole-node simulation on every core. Build with `./mvnw -DskipTests package` first.
# Usage: simulate.sh FIRST COUNT, where a count of 1 prints that seed's log, or simulate.sh syncs MOST_SEEDS [PATTERN].
# JAVA_OPTS goes to each JVM, CORES is how many run at once, and STEP is the distance between seeds.
set -eu
root=$(cd "$(dirname "$0")/../.." && pwd)
classes=$root/tools/target/test-classes:$root/tools/target/classes:$root/simulator/target/classes
step=${STEP:-1}
# shellcheck disable=SC2206
java=("${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:ActiveProcessorCount=1 -XX:+UseSerialGC -Xmn300m -Xmx1800m
  --enable-native-access=ALL-UNNAMED "-Dsimulation.step=$step" ${JAVA_OPTS:-} -cp "$classes:$root/tools/target/lib/*")
[[ $1 != syncs ]] || exec "${java[@]}" org.payledger.tools.simulation.RemovedSyncs "${@:2}"

# Each core has its own JVM, since freeing memory outside the heap stops all of a JVM's threads. Killed stores leave some of
# that memory behind, so a JVM runs at most 600 seeds.
cores=${CORES:-$(getconf _NPROCESSORS_ONLN)}
chunk=$((($2 + cores - 1) / cores))
chunk=$((chunk > 600 ? 600 : chunk < 20 ? 20 : chunk))
for ((at = 0; at < $2; at += chunk)); do
  left=$(($2 - at))
  # A count of 1 would print the seed's log, so a lone last seed joins the chunk before it.
  ((left > chunk + 1)) || chunk=$left
  echo "$(($1 + at * step)) $chunk"
done | xargs -n 2 -P "$cores" "${java[@]}" org.payledger.tools.simulation.Seeds
