#!/usr/bin/env bash
# Shows how many real cores a machine has: it prints the work that 8, 16, 24 and 32 busy processes do, where one of the 8 does 1.
for count in 8 16 24 32; do
  seq "$count" | xargs -P "$count" -I{} python3 -c '
import time
end, rounds = time.time() + 1.5, 0
while time.time() < end: rounds += sum(x * x for x in range(2000)) > 0
print(rounds)' | awk -v count="$count" '{ sum += $1 } END { print count, sum }'
done | awk 'NR == 1 { one = $2 / $1 } { printf "%d: %.1f  ", $1, $2 / one } END { print "" }'
