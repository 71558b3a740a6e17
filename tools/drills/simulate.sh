#!/usr/bin/env bash
# Runs seeds of the whole-node simulation on every core. Build with `./mvnw -DskipTests package` first.
# Usage: simulate.sh FIRST COUNT [MOST_FAILURES]. A count of 1 prints that seed's log. JAVA_OPTS goes to the JVM.
set -eu
root=$(cd "$(dirname "$0")/../.." && pwd)
classes=$root/tools/target/test-classes:$root/tools/target/classes:$root/simulator/target/classes
# shellcheck disable=SC2086
exec "${JAVA_HOME:+$JAVA_HOME/bin/}java" -XX:+UseParallelGC --enable-native-access=ALL-UNNAMED ${JAVA_OPTS:-} \
  -cp "$classes:$root/tools/target/lib/*" org.payledger.tools.simulation.Seeds "$@"
