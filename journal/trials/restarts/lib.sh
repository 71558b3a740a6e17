# The functions of tools/drills/hardship.sh, for the trials of journal/cold-starts.md.
here=$(cd "$(dirname "$0")/../../.." && pwd -P)
export JAVA_HOME=${JDK:-/usr/lib/jvm/temurin-25-jdk-amd64}
eval "$(sed '/^case ${1:-} in/,$d; s|^own=.*|own=$here/payledger|' "$here/tools/drills/hardship.sh")"
threads() {
  cat /proc/"${pids[0]}"/task/*/stat /proc/"${pids[1]}"/task/*/stat /proc/"${pids[2]}"/task/*/stat 2>/dev/null |
    sed -E 's/^[0-9]+ \((..)[^)]*\)/\1/' | awk '{ s[$1] += $13 + $14 } END { for (k in s) if (s[k] > 120) printf " %s=%.1f", k, s[k] / 300 }' || true
}
