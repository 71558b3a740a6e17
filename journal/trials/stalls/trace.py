#!/usr/bin/env python3
"""Offers steps of load to a new cluster, and says what was busy and what stalled. It needs trace.patch.

Usage: trace.py SECONDS 'BENCH OPTIONS' THOUSANDS[,KNOB=VALUE...] ...   The first step only warms up.
"""
import collections, glob, os, re, shutil, subprocess, sys, tempfile, time

seconds, options, steps = int(sys.argv[1]), sys.argv[2].split(), sys.argv[3:]
top = tempfile.mkdtemp(dir=os.environ.get("TMPDIR", "."))
root, knobs = top + "/c", os.path.abspath(top + "/knobs")
env = dict(os.environ, KNOBS=knobs)
up = subprocess.Popen(["./payledger", "up", "--dir", root, "--port", env.get("PORT", "7400"), *env.get("UP", "").split()], stdout=subprocess.PIPE, text=True,
                      env=dict(env, PAYLEDGER_JAVA_OPTS=f"-Xlog:safepoint:file={top}/sp-%p:timemillis " + env.get("NODE", "")))
while not up.stdout.readline().startswith("ready"):
    assert up.poll() is None
pids = [open(p).read().strip() for p in sorted(glob.glob(root + "/node-*/pid"))]
bench = subprocess.Popen(["./payledger", "bench", "--dir", root, "--pids", ",".join(pids), "--warm-up", "2", "--seconds", str(seconds),
                          "--rate", ",".join(s.split(",")[0] + "000" for s in steps), *options], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                         env=dict(env, PAYLEDGER_JAVA_OPTS=env.get("GEN", "")))


def threads():
    found = {}
    for node, pid in enumerate(pids + [bench.pid]):
        for task in glob.glob(f"/proc/{pid}/task/*"):
            try:
                found[node, open(task + "/comm").read().strip(), task] = [int(n) for n in open(task + "/schedstat").read().split()[:2]]
            except OSError:
                pass
    return time.time() * 1000, found


def report(step, line):
    (t0, a), (t1, b) = first, last
    print(f"#{step}:", *re.findall(r"(?:p50|p99|wait|CPU) ([\d.]+)", line), "med99", sorted(p99s)[len(p99s) // 2])
    if "v=" not in step:
        return
    used = {k: [(x - y) / (t1 - t0) / 1e4 for x, y in zip(v, a.get(k, [0, 0]))] for k, v in b.items()}
    events = []
    for log in glob.glob(top + "/sp-*"):
        for at, name, ns in re.findall(r'\[(\d+)ms\] Safepoint "(\w+)".*Total: (\d+)', open(log).read()):
            if int(ns) > 3e6:
                events.append(("gc", int(at) - int(ns) / 1e6, int(ns) / 1e6, name[:6]))
    pauses = list(events)
    for log in glob.glob(root + "/node-*/log"):
        for kind, at, ms, what in re.findall(r"TRACE (\w+) (\d+) (\d+) (\S+)", open(log).read()):
            if int(ms) - max([min(s + n, int(at) + int(ms)) - max(s, int(at)) for _, s, n, _ in pauses] + [0]) >= 12:
                events.append((kind, int(at), int(ms), what[:44]))
    events = [e for e in events if t0 < e[1] < t1]
    episodes, blame, kinds = [], collections.Counter(), collections.defaultdict(list)
    for at in sorted(at for at in slow if t0 < at < t1):
        if not episodes or at - episodes[-1][1] > 40:
            episodes.append([at, at, 0])
        episodes[-1][1:] = at, episodes[-1][2] + slow[at]
    for start, _, count in episodes:
        blame["+".join(sorted({k[0] for k, s, n, _ in events if s < start + 80 and s + n > start})) or "?"] += count
    for kind, _, ms, what in events:
        kinds[what].append(ms)
    print(" slow", *(f"{k}={n // 1000}k" for k, n in blame.most_common(4)), "|",
          *(f"{k} {len(v)}x{sum(v) / len(v):.0f}<{max(v):.0f}" for k, v in sorted(kinds.items(), key=lambda e: -sum(e[1]))[:5 if "v=" in step else 2]))
    if "v=" in step:
        groups = collections.Counter()
        for (node, name, _), (ran, _) in used.items():
            groups["G"[:node == len(pids)] + re.sub(r"[-#\d ]", "", name)[:6]] += ran
        print("", *(f"{k}={n:.0f}" for k, n in groups.most_common(9)))
        for node in 0, 1, len(pids):
            print("", *(f"{name[0]}{name[-1]}:{r:.0f}+{w:.0f}" for (n, name, _), (r, w) in sorted(used.items(), key=lambda e: -e[1][0]) if n == node and r > 18))
    sys.stdout.flush()


try:
    done, slow, p99s = 0, {}, []
    for line in bench.stdout:
        if line.startswith("SLOW"):
            slow[int(line.split()[1])] = int(line.split()[2])
        elif second := re.match(r"(\d+) s .* p99 +([\d.]+)", line):
            p99s.append(float(second[2]))
            if second[1] == "1":
                first = threads()
            if int(second[1]) in (seconds - 1, seconds):
                last = threads()
        elif " offered for " in line and p99s:
            if done:
                report(steps[done], line)
            done, slow, p99s = done + 1, {}, []
            open(knobs, "w").write((steps + [""])[done])
        elif re.match("MISMATCH|GAVE UP|Exception|payledger", line):
            print(line[:100])
    print("exit", bench.wait())
finally:
    bench.kill()
    up.terminate()
    up.wait()
    shutil.rmtree(top)
