#!/usr/bin/env bash
# Takes the figures of docs/operating/performance.md on one new local cluster. The arguments pick rows.
# TLS=1 turns on TLS, and ARCHIVE=none turns off the archive.
# Run it from the root of the checkout to be measured, on a quiet machine with 32 cores, 64 GB of memory and 40 GB of free disk.
# A row that fails does not stop the others, but the drill then exits with 1.
set -euo pipefail

dir=$PWD/.payledger-performance
./payledger up --dir "$dir" --port "${PORT:-7400}" ${SHARDS:+--shards "$SHARDS"} ${TLS:+--tls} ${ARCHIVE:+--archive "$ARCHIVE"} >"$dir.log" 2>&1 &
up=$!
trap 'kill $up; wait $up || true; rm -rf "$dir" "$dir.log"' EXIT
until grep -qs ^ready "$dir.log"; do
  kill -0 $up || { cat "$dir.log" >&2 && exit 1; }
  sleep 0.2
done

# With so many cores the parallel collector's pauses are short, and it leaves the nodes a fifth of the generator's CPU.
generator='-XX:-UseZGC -XX:+UseParallelGC -XX:+UseTransparentHugePages -Xms8g -Xmx16g -Xmn6g'

bench() {
  PAYLEDGER_JAVA_OPTS=$generator ./payledger bench --dir "$dir" --pids "$(cat "$dir"/node-*/pid | xargs | tr ' ' ,)" "$@"
}

# An earlier release, measured for comparison, lacks some options.
help=$(./payledger bench --help)
offers() { [[ $help == *"$1"* ]]; }

batched=(--payments-alone --batch 1000)
if offers --minimal; then batched+=(--minimal); fi

# Offers each rate for a few seconds, after a step that warms up, and names the highest whose payments had their p99 within
# 50 ms. RATES replaces the rates. `bench --search` is finer, but takes several times as long.
climb() {
  local rates=${RATES:-$1}
  shift
  bench "$@" --rate "${rates%%,*},$rates" --warm-up 1 --seconds "${STEP_SECONDS:-4}" 2> >(grep -v payments/s >&2) | awk '
    / offered for / && steps++ {
      print
      rate = $1
      gsub(/[^0-9]/, "", rate)
      if ($12 <= 50 && !/never sent/ && rate + 0 > highest) highest = rate + 0
    }
    /^(MISMATCH|GAVE UP|checked every)/
    END { print "highest rate with p99 within 50 ms: " highest + 0 }'
}

# Offers a rate for two minutes, TRIES times. Each try is a step higher if the last had its p99 within 50 ms, and else a step lower.
hold() {
  local rate=${RATE:-$1} step=$2 try result highest=0
  shift 2
  for ((try = 0; try < ${TRIES:-2}; try++)); do
    result=$(bench "$@" --rate "$rate" --warm-up 12 --seconds "${HOLD_SECONDS:-120}") || { echo "$result" && return 1; }
    echo "$result"
    if awk '/ offered for / { held = $12 <= 50 && !/never sent/ } END { exit !held }' <<<"${result//,/}"; then
      highest=$((rate > highest ? rate : highest)) rate=$((rate + step))
    else
      rate=$((rate - step))
    fi
  done
  echo "highest rate held with p99 within 50 ms: $highest"
}

# Of several steps, the first only warms up: it compiles the code and makes the merchants' first payments.
measure() {
  case $1 in
    sale) bench --rate 60000,25000 --flash-sale 6000 --warm-up 5 --seconds 10 ;;
    mix) bench --rate 70000,70000,100000,130000 --warm-up 2 --seconds 10 ;;
    flat) bench "${batched[@]}" --flat-out --warm-up 6 --seconds 10 ;;
    client) if offers --client; then bench --client --rate 100000,150000,200000 --warm-up 2 --seconds 8; fi ;;
    client-limit) climb 120000,160000,200000,250000,300000,350000 --client ;;
    single-limit) climb 50000,70000,90000,110000,130000,150000 ;;
    client-warm) bench --client --rate 50000,100000,100000,100000,25000 --warm-up 1 --seconds 9 ;;
    single-warm) bench --rate 25000,50000,50000,50000,25000 --warm-up 1 --seconds 9 ;;
    client-held) hold 220000 20000 --client ;;
    single-held) hold 70000 10000 ;;
    flat-held) bench "${batched[@]}" --flat-out --warm-up 8 --seconds "${HOLD_SECONDS:-120}" ;;
    cards) if offers --cards; then bench --cards --client --flat-out --warm-up 15 --seconds 15; fi ;;
    # It starts a cluster of its own, whose nodes ask a stand-in for Stripe.
    stripe) if offers --stripe; then PAYLEDGER_JAVA_OPTS=$generator ./payledger bench --cards --stripe --client --rate 10000,25000,25000 --warm-up 1 --seconds 12; fi ;;
    names) hold 120000 20000 --client --long-names ;;
    kill)
      bench --rate 25000 --customers 100000 --warm-up 5 --seconds 4 2>&1 | while read -r line; do
        if [[ $line == "2 s "* ]]; then kill -9 "$(cat "$dir/node-0/pid")"; fi
        echo "$line"
      done
      ;;
    *) echo "unknown row: $1" >&2 && exit 2 ;;
  esac
}

rows=("$@")
((${#rows[@]})) || rows=(sale mix flat client kill)
status=0
for row in "${rows[@]}"; do
  echo "# $row, after $SECONDS s"
  measure "$row" || { echo "# $row FAILED" && status=1; }
done
exit $status
