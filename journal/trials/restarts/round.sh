#!/usr/bin/env bash
# Five clusters side by side on 32 cores. ../start is 0.5.0. Run `round.sh build` once, and then `round.sh` six times.
cd "$(dirname "$0")/../../.." || exit
trials=$PWD/journal/trials/restarts
if [[ ${1:-} == build ]]; then
  # The archives are given here, so the launchers must make none.
  sed -i 's/^use_class_archive() {/& return 0/' payledger ../start/payledger
  cp -a . /tmp/before && patch -R -p1 -d /tmp/before <"$trials/before.patch" || exit
  ./payledger --version || exit
  taskset -c 8-15 ../start/payledger --version &
  CORES='0 1 2 3-15' bash "$trials/prepare.sh" /tmp/now &
  /tmp/before/payledger --version
  CORES='16 17 18 19-31' PORT=7500 PAYLEDGER=/tmp/before/payledger bash "$trials/prepare.sh" /tmp/old
  wait
  exec ls /tmp/now.aot /tmp/now.jsa /tmp/old.jsa
fi
slot=0
run() {
  echo "$1 $2:$(CORES="$((3 * slot)) $((3 * slot + 1)) $((3 * slot + 2)) 15-31" PORT=$((7400 + 10 * slot)) PAYLEDGER=$3/payledger \
    NODE_OPTS=${4:-} timeout 110 bash "$trials/one.sh" "$1" 2>&1 | cut -c1-330)" &
  slot=$((slot + 1))
}
now='-Xshare:on -XX:SharedArchiveFile=/tmp/now.jsa -XX:+UnlockDiagnosticVMOptions'
cache='-XX:AOTMode=on -XX:AOTCache=/tmp/now.aot -XX:+UnlockDiagnosticVMOptions -XX:Tier0ProfileDelayFactor=1'
quick='-XX:C1MaxInlineSize=15 -XX:CompileCommand=quiet -XX:CompileCommand=exclude,jdk.internal.classfile.impl.StackMapGenerator::processBlock'
late='-XX:Tier4InvocationThreshold=50000 -XX:Tier4MinInvocationThreshold=6000 -XX:Tier4CompileThreshold=150000 -XX:Tier4BackEdgeThreshold=400000'
# -Dn is the optimizing compiler's niceness, in a build whose LowPriority reads it with Integer.getInteger.
if mkdir /tmp/odd 2>/dev/null; then
  run client 0.5.0 ../start
  run client quick+late+0 . "$quick $late -Dn=0"
  run killed before /tmp/before '-Xshare:on -XX:SharedArchiveFile=/tmp/old.jsa'
  run killed quick . "$now $quick"
  run killed quick+late+0 . "$now $quick $late -Dn=0"
else
  rmdir /tmp/odd
  run client before /tmp/before
  run client quick . "$quick"
  run killed quick+late . "$now $quick $late"
  run killed cache+quick . "$cache $quick"
  run second quick+late . "$now $quick $late"
fi
wait
