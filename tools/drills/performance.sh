#!/usr/bin/env bash
# Takes the figures of docs/performance.md on one new local cluster. The arguments pick rows; the default is all.
# Run it from the root of the checkout to be measured, on a quiet machine with 32 cores and 40 GB of free disk.
set -euo pipefail

dir=$PWD/.payledger-performance
./payledger up --dir "$dir" --port "${PORT:-7400}" ${SHARDS:+--shards "$SHARDS"} >"$dir.log" 2>&1 &
up=$!
trap 'kill $up; wait $up || true; rm -rf "$dir" "$dir.log"' EXIT
until grep -qs ^ready "$dir.log"; do kill -0 $up && sleep 0.2; done

bench() {
  ./payledger bench --dir "$dir" --pids "$(cat "$dir"/node-*/pid | xargs | tr ' ' ,)" "$@"
}

# An earlier release, measured for comparison, lacks some options.
offers() { [[ $(./payledger bench --help) == *"$1"* ]]; }

batched=(--payments-alone --batch 1000)
if offers --minimal; then batched+=(--minimal); fi
rows=("$@")
((${#rows[@]})) || rows=(flat mix client kill)

for row in "${rows[@]}"; do
  echo "# $row"
  case $row in
    flat) bench "${batched[@]}" --flat-out --warm-up 8 --seconds 10 ;;
    # The first step compiles the code, and the flash sale falls in the last.
    mix) bench --rate 40000,50000,70000,100000,150000,25000 --flash-sale 6000 --warm-up 2 --seconds 8 ;;
    client) if offers --client; then bench --client --rate 100000,200000,400000 --warm-up 3 --seconds 4; fi ;;
    kill)
      bench --rate 25000 --customers 100000 --warm-up 4 --seconds 4 2>&1 | while read -r line; do
        if [[ $line == "2 s "* ]]; then kill -9 "$(cat "$dir/node-0/pid")"; fi
        echo "$line"
      done
      ;;
    *) echo "unknown row: $row" >&2 && exit 2 ;;
  esac
done
