#!/usr/bin/env bash
# Puts three one-core nodes through one hardship, and prints what their callers saw. Needs Linux, curl, and 6 ports from
# PORT (default 7400). docs/operating/performance.md leads to the results.
#
#   [CORES='0 1 2 3-15'] [TUNING='"warm_up_seconds": 0'] [PAYLEDGER=another/payledger] tools/drills/hardship.sh HARDSHIP
#
#   flood            five times the capacity, from callers that never back off
#   client-flood     the same through the Java client
#   partition        two nodes fall silent for 30 s, under the mix at RATE (default 25000)
#   all-killed       all are killed under that load, and started at once
#   power-loss       the same, but they also lose their freshness markers, and their files are no longer cached
#   second-paused    one has been dead for 15 s under that load, and another pauses for 5.5 s
#   second-rebooted  the same, but it is killed, and started after 5.5 s
#   second-killed    the same, but it is started at once
#   slow-leader      shard 0's leader runs for 10 ms in every 100 under that load
#   lagging-leader   a real-time process takes SHARE (default 67) percent of its core instead, in turns of 3 ms. Needs root
#   slow-processor   its JVM goes back to interpreting instead, which slows it without taking any of its time
#   slow-shard       for SLOW (default 30) seconds, each sync of one shard's log takes SLOW_MILLIS (default 300) on every node. Needs cc
#   cold-follower    it pauses for 5 s as soon as a follower that was killed and started is listed as caught up
#   other-key        one API key pays RATE (default 1000) a second, alone and then beside another's flood of batches
#                    FLOOD has other options of the flood, such as '--client --in-flight 48000' or '--in-flight 4000'
#   node-returns     shard 0's leader is killed under the mix, and started after DOWN (default 8) seconds
#   rolling-restart  each node in turn is stopped and started under the mix, once the one before is healthy
#   start            the nodes are new, and later one restarts under a fifth of that load
#
# CORES names a core for each node, and then the load's. PAYLEDGER runs the nodes and LOADER the load, and both default to this checkout's.
# With AGED=1, nodes make their archive of classes before they are killed, which takes 90 s. Otherwise they start again without one.
# CLASSES names a directory that keeps that archive for later runs. CUSTOMERS (default 100000) is the number of accounts.
# TIMELINE=1 prints what each node's core does in each second of a recovery, and KEEP names a directory for the logs.
set -euo pipefail

own=${LOADER:-$(dirname "$0")/../../payledger}
payledger=${PAYLEDGER:-$own}
port=${PORT:-7400}
rate=${RATE:-25000}
read -ra cores <<<"${CORES:-0 1 2 3-$(($(nproc) - 1))}"
dir=$(mktemp -d)
shm=$(mktemp -d -p /dev/shm)
pids=()
trap 'kill -9 "${pids[@]}" $(jobs -p) 2>/dev/null || true; wait 2>/dev/null; [[ -z ${KEEP:-} ]] || cp "$dir"/log-* "$KEEP"; rm -rf "$dir" "$shm"' EXIT

address() { echo "127.0.0.1:$((port + 2 * $1))"; }

start() {
  PAYLEDGER_JAVA_OPTS="-XX:ActiveProcessorCount=1 -Xms1g -Xmx1g ${NODE_OPTS:-}" \
    taskset -c "${cores[$1]}" "$payledger" node --dir "$dir/node-$1" >>"$dir/log-$1" 2>&1 &
  pids[$1]=$!
  disown
}

await() { until curl -sf "http://$(address "$1")/health" >/dev/null; do kill -0 "${pids[$1]}"; sleep 0.1; done; }

stop() {
  for node; do kill -9 "${pids[node]}"; done
  for node; do while kill -0 "${pids[node]}" 2>/dev/null; do sleep 0.02; done; done
}

# The argument is the nodes' tuning.
found() {
  # The nodes' options follow the cores that this sees.
  taskset -c "${cores[0]},${cores[1]},${cores[2]}" "$payledger" init --dir "$dir" ${SHARDS:+--shards "$SHARDS"} \
    "$(address 0)" "$(address 1)" "$(address 2)" >/dev/null
  for node in 0 1 2; do
    sed -i "1s|{|{\"tuning\": {${1:+$1, }\"witness_directory\": \"$shm/$node\"},|" "$dir/node-$node/node.json"
  done
  if [[ -d ${CLASSES:-} ]]; then for node in 0 1 2; do cp -r "$CLASSES" "$dir/node-$node/classes"; done; fi
  began=$EPOCHREALTIME
  for node in 0 1 2; do start $node; done
  for node in 0 1 2; do await $node; done
}

# Nodes that have served for 90 s have made the archive of classes from which they next start.
found_for_kills() {
  found '"warm_up_seconds": 0'
  [[ -n ${AGED:-} && ! -d ${CLASSES:-} ]] || return 0
  "$own" bench --dir "$dir" --client --rate 500 --customers 1000 --merchants 100 --warm-up 0 --seconds 2 >/dev/null 2>&1
  for node in 0 1 2; do
    until compgen -G "$dir/node-$node/classes/classes-*-*.jsa" >/dev/null; do kill -0 "${pids[node]}"; sleep 0.2; done
  done
  [[ -z ${CLASSES:-} ]] || cp -r "$dir/node-0/classes" "$CLASSES"
}

since() { awk "BEGIN { printf \"%.1f s\", $EPOCHREALTIME - $began }"; }

flood() {
  PAYLEDGER_JAVA_OPTS="-XX:+UseParallelGC -Xms4g -Xmn3g -XX:ActiveProcessorCount=$((3 * $(taskset -c "${cores[3]}" nproc)))
    -Dio.netty.leakDetection.level=disabled" taskset -c "${cores[3]}" "$own" chaos overload --dir "$dir" "$@"
}

# The capacity is what a bounded number of requests in flight gets, once the nodes are warm.
five_times() {
  local capacity
  found '"warm_up_seconds": 0'
  if (($#)); then
    capacity=$(taskset -c "${cores[3]}" "$own" bench --dir "$dir" --client --payments-alone --flat-out --customers 100000 \
      --merchants 4000 --warm-up 25 --seconds 6 2>&1 | tr -d , | awk '$2 == "s" && $1 < 7 { sum += $3 } END { print int(sum / 6) }')
  else
    capacity=$(flood --connections 96 --seconds 7 20000 60000 150000 150000 150000 | tail -6 |
      awk '{ sum += $2 } END { print int(sum / NR) }')
  fi
  flood "$@" --seconds 3 $((capacity / 8)) $((capacity / 2)) $((5 * capacity)) $((5 * capacity)) $((5 * capacity)) \
    $((5 * capacity)) $((capacity / 2)) $((capacity / 2)) >"$dir/log-load"
  awk -v capacity="$capacity" 'NR > 7 { lost += $7; if ($6 > longest) longest = $6 }
    NR > 7 && NR <= 19 { served += $2; refused += $4; each = each " " int(100 * $2 / capacity) }
    NR > 19 { after = after " " $3 }
    END { printf "capacity %d; served %d%% (%s ); refused %d/s; unanswered %d; longest %d ms; then p99%s\n",
      capacity, 100 * served / 12 / capacity, each, refused / 12, lost, longest, after }' "$dir/log-load"
}

seconds_measured() { grep -c '^[0-9]* s ' "$dir/log-load" || true; }

# Starts the mix through the client for so many seconds, and returns in the third.
load() {
  taskset -c "${cores[3]}" "$own" bench --dir "$dir" --client --rate "$rate" --customers "${CUSTOMERS:-100000}" --in-flight 2000000 \
    --warm-up "${WARM_UP:-30}" --seconds "$1" >"$dir/log-load" 2>&1 &
  bench=$!
  until (($(seconds_measured) >= 3)); do kill -0 "$bench"; sleep 0.2; done
}

secret_of() { sed -n "s/.*\"$1\" *: *\"\([^\"]*\)\".*/\1/p" "$dir/cluster.json"; }

status_at() { curl -sf -m 2 -H "Authorization: Bearer $(secret_of api_key)" "http://$(address "$1")/v1/status" | tr -d ' \n'; }

leader_now() { status_at 0 | grep -oE '"leader":[0-9]+' | sed -n '1s/.*://p'; }

# Whether some node can read an account that has a part on every shard.
serves() {
  local node
  for node in ${asked:-0 1 2}; do
    curl -sf -m 2 -o /dev/null -H "Authorization: Bearer $key" "http://$(address $node)/v1/accounts/fees:USD" && return
  done
}

# Prints, for each second, the percent of a core that each kind of thread took on each node, and what the load took.
timeline() {
  local second node
  for ((second = 0; second <= ${AFTER:-30}; second++)); do
    for node in 0 1 2; do cat /proc/"${pids[node]}"/{,task/*/}stat 2>/dev/null | sed "s/^/$second $node /"; done
    sed "s/^/$second 3 /" "/proc/$bench/stat" 2>/dev/null || break
    sleep "$(awk "BEGIN { rest = $began + $second + 1 - $EPOCHREALTIME; print (rest > 0 ? rest : 0) }")"
  done | awk '{
      name = $0; sub(/^[^(]*[(]/, "", name); sub(/[)].*/, "", name)
      rest = $0; sub(/.*[)] /, "", rest); split(rest, field, " ")
      kind = !(($1, $2) in seen) ? "all" : name ~ /^C1/ ? "C1" : name ~ /^C2/ ? "C2" : name ~ /^VM T/ ? "GC" : name ~ /loop/ ? "loop" : name == "java" ? "main" : ""
      seen[$1, $2]; used = field[12] + field[13]
      if (kind) took[$1, $2, kind] += used - before[$3, kind]
      before[$3, kind] = used; last = $1
    }
    END {
      split("all main loop C1 C2 GC", kinds, " ")
      print "second, then for each node: all main loop C1 C2 GC; then the load"
      for (s = 1; s <= last; s++) {
        printf "%3d", s
        for (n = 0; n < 3; n++) { printf " |"; for (k = 1; k <= 6; k++) printf " %3d", took[s, n, kinds[k]] }
        printf " | %3d\n", took[s, 3, "all"]
      }
    }'
}

# Prints how long from now the first answer took and payments stayed slow, and then each second's thousands of payments.
recovery() {
  local from key
  began=$EPOCHREALTIME from=$(seconds_measured)
  key=$(secret_of api_key)
  [[ -z ${TIMELINE:-} ]] || timeline >"$dir/log-timeline" &
  date -u '+the recovery began at %T.%3N' >"$dir/log-began"
  SECONDS=0
  until serves; do
    ((SECONDS < 30)) || { echo "no answer within 30 s" && return; }
    sleep 0.1
  done
  printf 'first answer after %s; ' "$(since)"
  wait "$bench" || true
  tr -d , <"$dir/log-load" | awk -v from="$from" '$2 == "s" && $1 > from {
      if ($3 == 0 || $8 > 500) slow = $1 - from
      each = each " " int($3 / 1000) }
    END { print "clear after " slow " s (" each " )" }'
  grep -oE 'longest wait.*resent|longest wait [0-9]+ ms|GAVE UP.*' "$dir/log-load" | uniq
  tail -1 "$dir/log-load" | sed 's/.*: //'
  [[ -z ${TIMELINE:-} ]] || { wait && cat "$dir/log-timeline"; }
}

take_share() {
  local busy=$((30 * ${SHARE:-67})) rest end
  printf -v rest 0.%06d $((3000 - busy))
  mkfifo "$dir/silence"
  exec <>"$dir/silence"
  taskset -cp "$1" $BASHPID >/dev/null
  chrt -fp 1 $BASHPID
  until read -rt "$rest"; do
    end=$((${EPOCHREALTIME/./} + busy))
    while ((${EPOCHREALTIME/./} < end)); do :; done
  done
}

each_p99() {
  tr -d , <"$dir/log-load" | awk -v from="$1" '$2 == "s" && $1 > from { printf " %d", $8 } END { print " ms: p99 of each second" }'
}

# What this script itself runs must not take the nodes' time.
taskset -cp "${cores[3]}" $$ >/dev/null

new_key() { "$payledger" keys create "$@" --role read-write --dir "$dir" --json | sed -n 's/.*"secret" *: *"\([^"]*\)".*/\1/p'; }

# Pays with a key through some nodes, and prints the rate and the latency.
pay_as() {
  local key=$1 urls=() node
  for node in $2; do urls+=(--url "http://$(address "$node")"); done
  shift 2
  PAYLEDGER_API_KEY=$key PAYLEDGER_WEBHOOK_SECRET=$(secret_of webhook_secret) PAYLEDGER_JAVA_OPTS=-Xmx1g \
    "$own" bench "${urls[@]}" --shared --payments-alone --customers 20000 \
    --merchants 1000 --warm-up 2 --seconds "${AFTER:-6}" "$@" 2>>"$dir/log-load" | tail -2 |
    sed 's/.* s: //; s/, longest.*//; s/, own CPU.*//; s/checked.*: //' | paste -sd ' '
}

# shellcheck disable=SC2086 # The options are split into words on purpose.
flood_as() { pay_as "$@" ${FLOOD:---batch 1000} --flat-out; }

politely() { pay_as "$polite" "$@" --rate "${RATE:-1000}"; }

# The arguments are a title, the key and the nodes of a flood, and the load that runs at the same time.
beside_flood() {
  local at
  at=$(date -ud '+4 seconds' +%FT%TZ)
  flood_as "$2" "$3" --start-at "$at" >"$dir/flood" &
  echo "$1: $("${@:4}" --start-at "$at")"
  wait $!
  echo "  the flood: $(<"$dir/flood")"
}

case ${1:-} in
other-key)
  found '"warm_up_seconds": 0'
  polite=$(new_key polite) greedy=$(new_key greedy)
  beside_flood "warming up" "$greedy" '0 1 2' politely '0 1 2' >/dev/null
  flood_as "$greedy" '0 1 2' >/dev/null
  echo "quiet: $(politely '0 1 2')"
  beside_flood "beside a flood" "$greedy" '0 1 2' politely '0 1 2'
  beside_flood "on another node" "$greedy" '0 1' politely 2
  echo "a lone flood: $(flood_as "$greedy" '0 1 2')"
  beside_flood "a second flood" "$greedy" '0 1 2' flood_as "$polite" '0 1 2'
  [[ -z ${LIMIT:-} ]] || beside_flood "with a limit" "$(new_key limited --max-in-flight "$LIMIT")" '0 1 2' politely '0 1 2'
  ;;
flood) five_times ;;
client-flood) five_times --client ;;
partition)
  found '"warm_up_seconds": 0'
  load $((33 + ${AFTER:-50}))
  kill -STOP "${pids[1]}" "${pids[2]}"
  sleep 30
  kill -CONT "${pids[1]}" "${pids[2]}"
  recovery
  ;;
all-killed | power-loss)
  found_for_kills
  load $((3 + ${AFTER:-50}))
  stop 0 1 2
  if [[ $1 == power-loss ]]; then
    rm -r "$shm"/*
    sync -f "$dir"
    find "$dir"/node-* -type f -size +64k -exec dd if={} iflag=nocache count=0 status=none \;
  fi
  for node in 0 1 2; do start $node; done
  recovery
  ;;
second-paused | second-rebooted | second-killed)
  if [[ $1 == *paused ]]; then found '"warm_up_seconds": 0'; else found_for_kills; fi
  load $((24 + ${AFTER:-30}))
  stop 2
  sleep 15
  case $1 in
  *paused) kill -STOP "${pids[1]}" && sleep 5.5 && kill -CONT "${pids[1]}" ;;
  *rebooted) stop 1 && sleep 5.5 && start 1 ;;
  *killed) stop 1 && start 1 ;;
  esac
  recovery
  ;;
cold-follower)
  SHARDS=1 found_for_kills
  load $((${AFTER:-40} + 3))
  leader=$(leader_now) cold=$(((leader + 1) % 3)) asked=$(((leader + 2) % 3))
  stop $cold
  sleep "${DOWN:-3}"
  start $cold
  until status_at $asked | grep -qE '"caught_up":\[[0-9],[0-9],[0-9]\]'; do kill -0 "$bench"; sleep 0.05; done
  kill -STOP "${pids[leader]}"
  (sleep 5 && kill -CONT "${pids[leader]}") &
  recovery
  ;;
slow-processor)
  SHARDS=1 NODE_OPTS="-XX:+EnableDynamicAgentLoading ${NODE_OPTS:-}" found '"warm_up_seconds": 0'
  load $((8 + ${AFTER:-35}))
  leader=$(leader_now) from=$(seconds_measured)
  "${JAVA_HOME:+$JAVA_HOME/bin/}java" "$(dirname "$0")/Interpret.java" "${pids[leader]}" "$dir"
  began=$EPOCHREALTIME
  while kill -0 "$bench" 2>/dev/null && ! grep -q 'is FOLLOWING' <(grep -E 'is (LEADING|FOLLOWING)' "$dir/log-$leader" | tail -1); do
    sleep 0.05
  done
  echo "it led for $(since) more"
  wait "$bench" || true
  each_p99 "$from"
  tail -1 "$dir/log-load" | sed 's/.*: //'
  ;;
slow-shard)
  cc -shared -fPIC -o "$dir/slow-log.so" "$(dirname "$0")/slow-log.c"
  LD_PRELOAD=$dir/slow-log.so SLOW_WHILE=$dir/slow SLOW_MILLIS=${SLOW_MILLIS:-300} SHARDS=${SHARDS:-4} found '"warm_up_seconds": 0'
  load $((3 + ${SLOW:-30} + ${AFTER:-10}))
  touch "$dir/slow"
  sleep "${SLOW:-30}"
  rm "$dir/slow"
  wait "$bench" || true
  each_p99 0
  tail -3 "$dir/log-load"
  ;;
slow-leader | lagging-leader)
  found '"warm_up_seconds": 0'
  load $((8 + ${AFTER:-25}))
  leader=$(leader_now)
  from=$(seconds_measured)
  if [[ $1 == slow* ]]; then
    while kill -STOP "${pids[leader]}" && sleep 0.088 && kill -CONT "${pids[leader]}"; do sleep 0.008; done 2>/dev/null &
  else
    take_share "${cores[leader]}" &
  fi
  sleep 10
  grep 'is slow' <("$payledger" status --dir "$dir") || echo "status names no slow node"
  wait "$bench" || true
  each_p99 "$from"
  tail -1 "$dir/log-load" | sed 's/.*: //'
  ;;
node-returns | rolling-restart)
  found_for_kills
  # They started without a rehearsal only to save time.
  sed -i 's/"warm_up_seconds": 0, //' "$dir"/node-*/node.json
  load $((5 + ${AFTER:-60}))
  sleep 2
  for node in $([[ $1 == node* ]] && leader_now || echo 0 1 2); do
    if [[ $1 == node* ]]; then
      stop "$node" && sleep "${DOWN:-8}"
    else
      kill "${pids[node]}" && tail --pid="${pids[node]}" -s 0.1 -f /dev/null
    fi
    echo -n "node $node starts in second $(seconds_measured)"
    start "$node" && await "$node"
    echo ", and is healthy in $(seconds_measured)"
  done
  wait "$bench" || true
  each_p99 0
  tail -1 "$dir/log-load" | sed 's/.*: //'
  ;;
start)
  found "${TUNING:-}"
  echo "new nodes healthy after $(since)"
  rate=$((rate / 5))
  WARM_UP=0 load $((3 + ${AFTER:-75}))
  sleep 12
  stop 0
  began=$EPOCHREALTIME
  start 0
  await 0
  echo "a restarted node healthy after $(since), in second $(seconds_measured)"
  wait "$bench" || true
  each_p99 0
  echo "failures to warm up: $(cat "$dir"/log-? | grep -c 'Could not warm up')"
  ;;
*)
  echo "usage: $0 flood|client-flood|partition|all-killed|power-loss|second-paused|second-rebooted|second-killed|slow-leader|lagging-leader|slow-processor|slow-shard|cold-follower|other-key|node-returns|rolling-restart|start" >&2
  exit 2
  ;;
esac
echo "elections: $(cat "$dir"/log-? | grep -c 'is LEADING')"
