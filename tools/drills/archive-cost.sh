#!/usr/bin/env bash
# Runs the standard mix on a new local cluster, to be compared with and without an archive. With SHORT_KEYS=1, keys last
# 18 s, so that history and the uses of keys keep leaving for the archive after the first 40 s.
# Usage: archive-cost.sh on|off BENCH OPTION..., from the root of the checkout.
set -euo pipefail

port=${PORT:-7400}
dir=$PWD/.payledger-archive-cost-$port
mkdir "$dir"
up=
trap '[[ -z $up ]] || { kill $up 2>/dev/null; wait $up; } || true; rm -rf "$dir"' EXIT

archive=()
[[ $1 == off ]] || archive=(--archive "$dir/archive" --hot-days 0)
./payledger init --dir "$dir/c" --shards 3 "${archive[@]}" 127.0.0.1:{"$port",$((port + 2)),$((port + 4))} >/dev/null
if [[ ${SHORT_KEYS:-} ]]; then
  grep -rl retention_micros "$dir/c" |
    xargs sed -i -E 's/("window_micros" *: *)[0-9]+/\14000000/; s/("(retention|pending)_micros" *: *)[0-9]+/\110000000/g'
fi
./payledger up --dir "$dir/c" >"$dir/up.log" 2>&1 &
up=$!
until grep -qs ^ready "$dir/up.log"; do
  kill -0 $up || { cat "$dir/up.log" >&2 && exit 1; }
  sleep 0.2
done
./payledger bench --dir "$dir/c" --client --customers 200000 "${@:2}"
echo "$(find "$dir" -name '*.volume' | wc -l) volumes, $(find "$dir" -iname '*use_filters*' | wc -l) files of filters"
