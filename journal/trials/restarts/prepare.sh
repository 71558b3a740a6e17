#!/usr/bin/env bash
# Records a restarted cluster under load, for an archive of classes and an ahead-of-time cache in /tmp/NAME.*.
. "$(dirname "$0")/lib.sh"
rate=15000
found '"warm_up_seconds": 0'
WARM_UP=2 load 22
stop 0 1 2
NODE_OPTS="-XX:AOTMode=record -XX:AOTConfiguration=$1.conf" start 0
start 1
NODE_OPTS="-XX:DumpLoadedClassList=$1.list" start 2
wait "$bench" || true
kill "${pids[0]}"
while kill -0 "${pids[0]}" 2>/dev/null; do sleep 0.2; done
sed '$d' "$1.list" >"$1.whole"
target=$(dirname "$payledger")/tools/target
java=("$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -XX:+UseCompactObjectHeaders -Xmx256m -Xlog:disable -cp "$target/*:$target/lib/*")
"${java[@]}" -Xshare:dump "-XX:SharedClassListFile=$1.whole" "-XX:SharedArchiveFile=$1.jsa" &
"${java[@]}" -XX:AOTMode=create "-XX:AOTConfiguration=$1.conf" "-XX:AOTCache=$1.aot"
wait $!
