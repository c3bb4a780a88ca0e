"""Switches variants in turn in one warm cluster. Usage: turns.py DIR SEED CYCLES VARIANT..."""
import glob, gzip, json, os, re, subprocess, sys, time, urllib.request
from collections import Counter, defaultdict
D, seed, cycles, variants = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:]
SLOT, SETTLE, WARM = int(os.environ.get("SLOT", 8)), 2, 40
pids = [p.split("/")[2] for p in glob.glob("/proc/[0-9]*/cmdline") if os.path.exists(p) and b"\0node\0" + D.encode() in open(p, "rb").read()]
def tasks():
    for pid in pids:
        for t in glob.glob(f"/proc/{pid}/task/*"):
            try: yield int(t.split("/")[-1]), open(t + "/comm").read().strip(), t
            except OSError: pass
def policy(flags):
    for tid, name, _ in tasks():
        p = os.SCHED_OTHER
        if "batch" in flags: p = os.SCHED_BATCH
        if "heavy" in flags and re.match("worker|shard-[qo]|C[12] |compact|flush", name): p = os.SCHED_BATCH
        if "idle" in flags and re.match("C2 |compact|G1 Conc", name): p = os.SCHED_IDLE
        try: os.sched_setscheduler(tid, p, os.sched_param(0))
        except OSError: pass
KINDS = dict(q="shard-[qo]|read-ahead", sol="worker", app="follow-[^s]|flush|compact", jit="C[12] ", gc="GC |G1 |VM Thr")
def counters():
    c = Counter(); f = open("/proc/stat").read().split()
    c["idle"] = (int(f[4]) + int(f[5])) / 100; c["steal"] = int(f[8]) / 100
    for _, name, t in tasks():
        try: s = open(t + "/schedstat").read().split()
        except OSError: continue
        k = next((k for k, p in KINDS.items() if re.match(p, name)), "rest")
        c[k, t] = int(s[0]) / 1e9; c["rq", t] = int(s[1]) / 1e9
    return c
order = []
for c in range(cycles): order += variants if c % 2 == 0 else variants[::-1]
open("/tmp/reach-flags", "w").close()
bench = subprocess.Popen(f"./reach bench --dir {D}/c --history {D}/h --shape wide --pairs {os.environ.get('PAIRS', '200M')} --seed {seed} --phases plan --warmup 5 --seconds {WARM + SLOT * len(order) + 2} --ingest-alone 0 {os.environ.get('MORE', '')} >{D}/o 2>&1", shell=True)
time.sleep(WARM + 5)
slots = []
for v in order:
    t0 = time.time()
    open("/tmp/reach-flags.new", "w").write(v.replace(",", "\n")); os.rename("/tmp/reach-flags.new", "/tmp/reach-flags")
    policy(v); time.sleep(max(0, t0 + SETTLE - time.time()))
    a, ta, running = counters(), time.time(), []
    while time.time() < t0 + SLOT:
        running.append(int(open("/proc/loadavg").read().split()[3].split("/")[0])); time.sleep(0.013)
    b, tb = counters(), time.time(); d = Counter()
    for k in b: d[k[0] if isinstance(k, tuple) else k] += b[k] - a[k]
    slots.append((v, ta, tb, d, running))
open("/tmp/reach-flags", "w").close(); policy("")
bench.wait()
file = max(glob.glob(f"{D}/h/*.run.gz"), key=os.path.getmtime)
run = json.loads(gzip.decompress(open(file, "rb").read()).partition(b"\n")[2])
zero = run["timeline"]["zero_epoch_micros"] / 1e6
ex = [(zero + e["start_micros"] / 1e6, e["wait_micros"] / 1e3) for e in run["exchanges"]]
for v in variants:
    mine = [s for s in slots if s[0] == v]; d = sum((s[3] for s in mine), Counter()); T = sum(s[2] - s[1] for s in mine)
    rates = [sum(a <= t + w / 1e3 < b for t, w in ex) / (b - a) for _, a, b, _, _ in mine]
    w = sorted(w for t, w in ex for _, a, b, _, _ in mine if a - 1 <= t < b - 1) or [0]; r = sorted(x for s in mine for x in s[4])
    print(v, "/".join(f"{x:.0f}" for x in rates), "p50,95,99", *(round(w[int(q * len(w))]) for q in (.5, .95, .99)),
          *(f"{k}{d[k] / T:.1f}" for k in ["idle", "steal", "sol", "q", "app", "jit", "gc", "rest", "rq"]), "run", r[len(r) // 10], r[len(r) // 2], r[9 * len(r) // 10])
