#!/usr/bin/env bash
# Runs five hardships side by side on 32 cores, with the nodes and the Java client of the current directory's build.
# "prepare" first makes its archive of classes, after 20 s and not 90.
drill=$(dirname "$0")/../../../tools/drills/hardship.sh
export PAYLEDGER=$PWD/payledger LOADER=$PWD/payledger AGED=1 CLASSES=$PWD/classes PAYLEDGER_JAVA_OPTS=-Xmx6g
out=$(mktemp -d)
if [[ ${1:-} == prepare ]]; then
  sed -i 's/timeout 90/timeout 20/' payledger
  RATE=1000 WARM_UP=1 AFTER=8 CORES='0 1 2 3' "$drill" all-killed
  exit
fi
one() { mkdir "$out/$1.logs" && KEEP=$out/$1.logs CORES=$2 PORT=$3 timeout 130 env "${@:5}" "$drill" "$4" >"$out/$1.txt" 2>&1; }
one a '0 1 2 3' 7400 power-loss RATE=6000 CUSTOMERS=2000000 WARM_UP=15 AFTER=25 &
one b '4 5 6 7-10' 7410 power-loss RATE=25000 WARM_UP=20 AFTER=40 &
one c '11 12 13 14-17' 7420 partition RATE=25000 WARM_UP=22 AFTER=15 &
one d '18 19 20 21-22' 7430 node-returns RATE=6000 WARM_UP=30 AFTER=42 DOWN=4 &
one e '23 24 25 26-31' 7440 other-key AFTER=4 FLOOD='--client --in-flight 48000' &
wait
grep -E 'quiet|beside a|flood:' "$out/e.txt" | head -3 | cut -c1-110
for name in a b c d; do echo "$name: $(tr '\n' ' ' <"$out/$name.txt" | cut -c1-400)"; done
grep -h 'is LEADING' "$out"/d.logs/log-? | cut -c14-23 | sort | tail -2 | xargs
