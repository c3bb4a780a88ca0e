"""The traffic of a test at scale. The first drivers run the benchmark, and the last the harness."""

import json
import random
import subprocess
import time
from argparse import Namespace

from host import CLUSTER, KIT, SECRETS, Host, call, wait_until

# Of the fault harness's segments.
HARNESS_PREFIX = "run"

# The harness asks each of its gateways several times a second, so more would change the peak.
HARNESS_GATEWAYS = 3
HARNESS_PLANNERS = 3
LOAD_ATTEMPTS = 3
SENDERS_PER_GATEWAY = 4
STATUS_PERIOD = 3
STATUS_SECONDS = 20
MOST_GONE = 0.01
GONE_SECONDS = 30


def ask(path: str, body: object = None, seconds: float = 5) -> dict:
    return json.loads(call(random.choice(CLUSTER["urls"]) + path, body, seconds) or "{}")


def await_health(host: Host, seconds: float, occasion: str) -> None:
    """Among many machines some may be gone for good, so it waits only briefly for silent ones."""
    status: dict = {}
    deadline = time.time() + seconds

    def lacking() -> list[dict]:
        return [node for node in status.get("nodes", []) if not node.get("ready")]

    while not status.get("healthy") and time.time() < deadline:
        time.sleep(STATUS_PERIOD)
        status = ask("/v1/status", seconds=STATUS_SECONDS) or status
        few = 0 < len(lacking()) <= MOST_GONE * len(CLUSTER["nodes"])
        if few and not any(node["alive"] for node in lacking()):
            deadline = min(deadline, time.time() + GONE_SECONDS)
    unready = [node["name"] for node in lacking()[:20]]
    spares = [node["name"] for node in status.get("nodes", []) if node["roles"] == ["SHARD"] and not node["groups"]]
    host.note(occasion, healthy=status.get("healthy", False), leader=status.get("leader"), unready=unready, spares=spares[:3])
    (host.state / f"{occasion}.log").write_text(json.dumps(status))


class Driver:
    def __init__(self, host: Host, options: Namespace):
        self.host = host
        self.options = options
        self.parts: int = options.drivers - 1
        self.urls: list[str] = CLUSTER["urls"]
        self.stop_file = host.state / "stop"
        self.secrets = ["--token-file", SECRETS / "token", "--ca-file", SECRETS / "ca.pem"]

    def run(self) -> None:
        if self.host.part == 0:
            self.execute("init", KIT / "reach", "init", "--dir", SECRETS, "--wait-seconds", self.options.patience)
            await_health(self.host, self.options.patience, "founded")
        if self.host.part < self.parts:
            self.benchmark()
        else:
            self.harness()
        self.host.note("done")

    def benchmark(self) -> None:
        options = self.options
        senders = options.senders or SENDERS_PER_GATEWAY * len(self.urls)
        self.meet("load")
        for _ in range(LOAD_ATTEMPTS):
            if self.bench("load", "--phases", "load", "--load-senders", self.share(senders)):
                break
        self.plan("first", options.planners, 60, 40)
        self.plan("new-targets", options.planners, 5, 25, "--mix", "new-targets")
        self.plan("crowd", options.crowd, 15, 25)
        self.plan("warm", options.planners, 10, 30)
        if options.fewer_gateways:
            self.plan("fewer-gateways", options.planners, 10, 30, gateways=options.fewer_gateways)
        beside = ["--foreign", HARNESS_PREFIX, "--stop-file", self.stop_file]
        self.plan("faults", options.planners, 0, options.fault_seconds / options.pace, *beside)

    def harness(self) -> None:
        self.meet("faults", seconds=4 * self.options.load_seconds)
        home = subprocess.check_output([KIT / "reach", "java-home"], text=True).strip()
        self.execute(
            "harness",
            *[f"{home}/bin/java", "-cp", KIT / "faults/*", "reach.faults.Harness", "record"],
            *["--url", ",".join(self.urls[:HARNESS_GATEWAYS]), *self.secrets],
            *["--planners", HARNESS_PLANNERS, "--think-ms", 500, "--seed", self.options.seed],
            *["--minutes", self.options.fault_seconds / 60, "--stop-file", self.stop_file],
            *["--households", self.options.harness_households, "--history", self.host.state / "history.jsonl"],
        )

    def share(self, total: int) -> int:
        return (total + self.parts - 1 - self.host.part) // self.parts

    def plan(self, phase: str, planners: int, warm_up: float, seconds: float, *more: object, gateways: int | None = None) -> None:
        self.meet(phase)
        pace = self.options.pace
        self.bench(
            phase,
            *["--phases", "plan", "--planners", self.share(planners), "--ingest", self.share(self.options.ingest)],
            *["--warmup", round(pace * warm_up), "--seconds", max(1, round(pace * seconds)), *more],
            gateways=gateways,
        )

    def bench(self, phase: str, *more: object, gateways: int | None = None) -> bool:
        options = self.options
        return self.execute(
            phase,
            *[KIT / "reach", "bench", "--url", ",".join(self.urls[:gateways]), *self.secrets],
            *["--shape", options.shape, "--pairs", options.pairs, "--seed", options.seed],
            *["--part", f"{self.host.part}/{self.parts}", "--history", self.host.out / "history", *more],
        )

    def execute(self, phase: str, *command: object) -> bool:
        self.host.note(phase)
        with open(self.host.state / f"{phase}.log", "a") as log:
            status = subprocess.call(list(map(str, command)), stdout=log, stderr=log)
        runs = sorted(file.name for file in self.host.out.glob("history/*.run.gz"))
        self.host.note(f"{phase} ended", status=status, run=runs[-1] if runs else None)
        return status == 0

    def meet(self, phase: str, seconds: float | None = None) -> None:
        """Waits for every part of the benchmark. Each says that it has come by making a token."""
        names = [f"{phase}-{part}" for part in range(self.parts)]

        def all_came() -> bool:
            made = {token["name"] for token in ask("/v1/tokens").get("tokens", [])}
            for own in set(names[self.host.part : self.host.part + 1]) - made:
                ask("/v1/tokens", {"name": own, "role": "planner"})
            return made.issuperset(names)

        early = phase in ("load", "first")
        if not wait_until(all_came, seconds or (self.options.load_seconds if early else self.options.patience)):
            self.host.note(f"not all came to {phase}")
