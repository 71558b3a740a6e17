#!/usr/bin/env bash
# One cluster: its capacity in each ten seconds from cold (client), or its recovery after all or a second are killed.
. "$(dirname "$0")/lib.sh"
found '"warm_up_seconds": 0'
case $1 in
client)
  "$own" bench --dir "$dir" --client --payments-alone --flat-out --customers 100000 --merchants 4000 --warm-up 0 --seconds 50 2>&1 |
    tr -d , | awk '$2 == "s" { sum += $3; if ($1 % 10 == 0) { printf " %d", sum / 10000; sum = 0 } }'
  threads
  ;;
killed | second)
  WARM_UP=20 load 35
  if [[ $1 == second ]]; then
    stop 2 && sleep 15 && stop 1 && start 1
  else
    stop 0 1 2
    for node in 0 1 2; do start $node; done
  fi
  (sleep 20 && threads >"$dir/threads") &
  recovery >"$dir/result"
  sed 's/first answer after//; s/clear after//; s/( [0 ]* /(/; s/mismatches/m/' "$dir/result" | tr '\n' ' '
  cat "$dir/threads"
  ;;
esac
