"""Records what a Linux machine and its node do, every few seconds by the wall clock.

A sample has each counter's growth since the last, and each gauge's value. Times are in seconds.
"""

import os
import random
import re
import time
import zlib
from pathlib import Path

from host import Host, call

PERIOD = 5
LEAST_THREAD_SECONDS = 0.005
HERTZ = os.sysconf("SC_CLK_TCK")
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
METRIC = re.compile(r"^((?:reach_|jvm_gc_pause|disk_free)\w*)(\{.*})? (\S+)$", re.MULTILINE)
UNUSED = re.compile(r"_max$|^reach_(http_wait|cluster|catalog_silence|certificate|expiry)")
COUNTER = re.compile(r"_(total|sum|count|bucket)$")
PROBE = bytes(random.Random(1).choices(b"abcdefgh", k=16_000))

Values = dict[str, float]


def text(path: Path | str) -> str:
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def machine() -> Values:
    found = {f"cpu:{state}": int(n) / HERTZ for state, n in zip(STATES, text("/proc/stat").split()[1:])}
    cards = [line.split() for line in text("/proc/net/dev").splitlines()[2:] if " lo:" not in line]
    for name, column in [("net:in", 1), ("net:out", 9)]:
        found[name] = max((int(card[column]) for card in cards), default=0)
    memory = dict(line.split() for line in text("/proc/vmstat").splitlines())
    found["disk:read"] = 1024 * int(memory["pgpgin"])
    found["disk:written"] = 1024 * int(memory["pgpgout"])
    for resource in ["cpu", "io"]:
        for stalled in re.findall(r"some .*total=(\d+)", text(f"/proc/pressure/{resource}")):
            found[f"stalled:{resource}"] = int(stalled) / 1e6
    found["sampler"] = time.process_time()
    return found


def process(pid: int) -> Values:
    """The time that each thread ran, and waited for a core. A key's part after `|` is not kept."""
    ticks = text(f"/proc/{pid}/stat").rpartition(")")[2].split()[11:13]
    found = {f"node|{pid}": sum(map(int, ticks)) / HERTZ}
    for task in Path(f"/proc/{pid}/task").glob("*"):
        name, times = text(task / "comm").strip(), text(task / "schedstat").split()
        if name and times:
            kind = name[:2] if re.match("[CG][12] ", name) else re.sub(r"[-# ]*\d.*|-$", "", name)
            found[f"ran:{kind}|{task.name}"] = int(times[0]) / 1e9
            found[f"queued:{kind}|{task.name}"] = int(times[1]) / 1e9
    return found


def probe_millis() -> float:
    """The CPU time of some fixed work, which tells a slow machine from a busy one."""
    began = time.thread_time()
    zlib.compress(PROBE)
    return 1e3 * (time.thread_time() - began)


def read(host: Host) -> tuple[Values, Values]:
    """Counters and gauges."""
    counters, gauges = machine(), {"probe": probe_millis()}
    gauges["memory:available bytes"] = 1024 * int(text("/proc/meminfo").split()[7])
    if pid := host.pid("node"):
        counters |= process(pid)
        for name, labels, value in METRIC.findall(call(host.node["url"] + "/metrics") or ""):
            if COUNTER.search(name) and not UNUSED.search(name):
                counters[f"{name}{labels}|{pid}"] = float(value)
            elif not UNUSED.search(name):
                gauges[name + labels] = float(value)
    return counters, gauges


def brief(value: float, exact: bool = False) -> float:
    """Few digits keep the samples of a thousand machines small."""
    rounded = round(value if exact else float(f"{value:.3g}"), 3)
    return int(rounded) if rounded % 1 == 0 else rounded


def run(host: Host) -> None:
    before = machine()
    while True:
        time.sleep(PERIOD - time.time() % PERIOD)
        sample: Values = {"time": round(time.time() / PERIOD) * PERIOD}
        counters, gauges = read(host)
        growth: Values = {}
        for key, value in counters.items():
            name = key.partition("|")[0]
            growth[name] = growth.get(name, 0) + max(0, value - before.get(key, 0))
        before |= counters
        for name, value in growth.items():
            kind = name.removeprefix("ran:").removeprefix("queued:")
            if value >= 0.0005 and (kind == name or growth[f"ran:{kind}"] >= LEAST_THREAD_SECONDS):
                sample[name] = brief(value)
        sample |= {name: brief(value, exact="bytes" not in name) for name, value in gauges.items()}
        host.append("samples", sample)
