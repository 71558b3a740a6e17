#!/usr/bin/env bash
# Measures what watching, backing up and TLS cost the standard mix, flat out, on new local clusters.
# Run it from the repository's root, on a quiet machine. The arguments give the order of the rows.
set -euo pipefail

work=$PWD/.payledger-overhead
port=${PORT:-7400}
mkdir "$work"
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$work"' EXIT

bench() {
  ./payledger bench --dir "$dir" --pids "$(cat "$dir"/node-*/pid | xargs | tr ' ' ,)" --flat-out --customers 100000 \
    --merchants 10000 "$@" 2>/dev/null | grep -E '^flat out|mismatches' | xargs
}

# What a console that is open on each node asks for, and a scrape of each node, every second.
watching() {
  local auth url
  auth="Authorization: Bearer $(grep -o 'plk_[0-9a-f]*' "$dir/cluster.json")"
  while [[ ! -e $work/stop ]]; do
    for i in 0 1 2; do
      url=127.0.0.1:$((port + i))
      curl -sSf -H "$auth" "$url/v1/status" "$url/v1/feed/$i?limit=40&from=$(date -u -d -6sec +%FT%TZ)" "$url/metrics" >/dev/null
      sleep 0.3
    done
  done
}

# Full backups, one after another.
backup() {
  while [[ ! -e $work/stop ]]; do
    ./payledger backup --dir "$dir" --to "$work/backups" >/dev/null 2>&1
    rm -rf "$work/backups"
  done
}

rows=("$@")
((${#rows[@]})) || rows=(plain watching backup tls)
for row in "${rows[@]}"; do
  dir=$work/$row
  ./payledger up --dir "$dir" --port "$port" $([[ $row == tls ]] && echo --tls) >"$dir.log" 2>&1 &
  up=$!
  until grep -qs ^ready "$dir.log"; do kill -0 $up && sleep 0.2; done
  rm -f "$work/stop"
  case $row in
    plain | tls) true & ;;
    watching | backup) "$row" & ;;
    *) echo "unknown row: $row" >&2 && exit 2 ;;
  esac
  beside=$!
  echo "$row: $(bench --warm-up 20 --seconds 10)"
  touch "$work/stop"
  wait $beside
  kill $up
  wait $up || true
  rm -rf "$dir"
done
