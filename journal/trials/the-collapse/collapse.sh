#!/usr/bin/env bash
# Kills or stops N nodes under the mix, and prints what the client saw. Run it from the root of a built checkout of 0931986e with probes.patch.
#   N=24 SH=6 CORES=12 GEN=24-27 RATE=3000 MERCHANTS=5000 OPTS=-DqueryNanos=3000 WARM=15 SECS=90 OUT=10 [COPTS=-Dstay=true] collapse.sh
#   HOW=stop N=24 SH=6 CORES=12 GEN=24-27 RATE=5000 MERCHANTS=5000 WARM=40 SECS=60 OUT=25 collapse.sh
N=${N:-24}; SH=${SH:-16}; d=$(mktemp -d -p .); P=(); A=()
trap 'kill -9 ${P[@]} $b 2>/dev/null; rm -rf $d' EXIT
SECONDS=0
for ((i = 0; i < N; i++)); do A+=(127.0.0.1:$((${PORT:-7400} + 2 * i))); done
taskset -c ${FIRST:-0} ./payledger init --dir $d --shards $SH "${A[@]}" >/dev/null
start() { P=(); for ((i = 0; i < N; i++)); do
  PAYLEDGER_JAVA_OPTS="-XX:ActiveProcessorCount=1 -Xmx1g ${OPTS:-}" taskset -c $((${FIRST:-0} + i % ${CORES:-24})) ./payledger node --dir $d/node-$i >>$d/log-$i 2>&1 &
  P+=($!); disown
done; }
for ((i = 0; i < N; i++)); do sed -i '1s/{/{"tuning":{"warm_up_seconds":0},/' $d/node-$i/node.json; done
start
for a in "${A[@]}"; do until curl -sf $a/health >/dev/null; do ((SECONDS < 90)) || exit 1; sleep .3; done; done
PAYLEDGER_JAVA_OPTS="-Xmx${HEAP:-12g} ${COPTS:-}" taskset -c ${GEN:-24-31} timeout $((${LIMIT:-200} - SECONDS)) ./payledger bench --dir $d --client --rate ${RATE:-4000} --customers 20000 \
  --merchants ${MERCHANTS:-4000} --spread ${SPREAD:-zipf} --in-flight 2000000 --warm-up ${WARM:-20} --seconds ${SECS:-100} >$d/load 2>&1 &
b=$!
until grep -qs '^2 s' $d/load; do kill -0 $b || { tail $d/load; exit 1; }; sleep .2; done
echo "fault at $SECONDS"
if [[ ${HOW:-kill} == kill ]]; then kill -9 "${P[@]}"; sleep ${OUT:-15}; start; else kill -STOP "${P[@]}"; sleep ${OUT:-30}; kill -CONT "${P[@]}"; fi
(sleep 45; top -b -n 2 -d 3 -p $(IFS=,; echo "${P[*]:0:20}") | tail -20 | awk '{printf "%d ", $9} END {print "cpu"}') &
wait $b
grep PROBE $d/load | cut -c7-
tr -d , <$d/load | awk '$2 == "s" && $1 % 5 == 0 { printf "%d:%d/%d ", $1, $3, $8 } END { print "(second:payments/p99)" }'
grep -E '^(payment|merchant_read|all|GAVE|checked)' $d/load | tr -s ' '
echo "leads $(cat $d/log-* | grep -c 'This node leads group') held $(cat $d/log-* | grep -c 'holds it up')"
