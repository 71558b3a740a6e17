#!/usr/bin/env bash
# Takes the figures of docs/performance.md on one new local cluster. The arguments pick rows; the default is all.
# Run it from the repository's root, on a quiet machine with 32 cores and 40 GB of free disk.
set -euo pipefail

dir=$PWD/.payledger-performance
./payledger up --dir "$dir" --port "${PORT:-7400}" ${SHARDS:+--shards "$SHARDS"} >"$dir.log" 2>&1 &
up=$!
trap 'kill $up; wait $up || true; rm -rf "$dir" "$dir.log"' EXIT
until grep -q ^ready "$dir.log"; do kill -0 $up && sleep 0.2; done

bench() {
  ./payledger bench --dir "$dir" --pids "$(cat "$dir"/node-*/pid | xargs | tr ' ' ,)" "$@"
}
batched=(--payments-alone --batch 1000)
rows=("$@")
((${#rows[@]})) || rows=(mix pipelined batched flat uniform one tagged kill)

for row in "${rows[@]}"; do
  echo "# $row"
  case $row in
    # The first step compiles the code, and the flash sale falls in the last.
    mix) bench --rate "${RATES:-50000,70000,80000,90000,100000,25000}" --flash-sale 6000 --warm-up 3 --seconds 20 ;;
    pipelined) bench --pipeline 16 --rate 100000,120000 --warm-up 2 --seconds 10 ;;
    batched) bench "${batched[@]}" --rate 150000,250000 --warm-up 2 --seconds 18 ;;
    flat) bench "${batched[@]}" --flat-out --warm-up 3 --seconds 20 ;;
    uniform | one) bench "${batched[@]}" --flat-out --spread "$row" --warm-up 2 --seconds 8 ;;
    tagged) bench "${batched[@]}" --flat-out --tagged --warm-up 2 --seconds 8 ;;
    kill)
      bench --rate 25000 --warm-up 5 --seconds 8 2>&1 | while read -r line; do
        if [[ $line == "4 s "* ]]; then kill -9 "$(cat "$dir/node-0/pid")"; fi
        echo "$line"
      done
      ;;
    *) echo "unknown row: $row" >&2 && exit 2 ;;
  esac
done
