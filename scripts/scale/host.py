"""One machine of a test at scale: its folders, its processes and its calls to the cluster."""

import json
import os
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from http.client import HTTPException
from pathlib import Path
from typing import Any, Callable

KIT = Path(__file__).resolve().parent
SECRETS = KIT / "cluster"
CLUSTER = json.loads((SECRETS / "cluster.json").read_text())
TOKEN = (SECRETS / "token").read_text().strip()
TLS = ssl.create_default_context(cafile=SECRETS / "ca.pem")
CALLS = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=TLS))


def call(url: str, body: object = None, seconds: float = 2) -> str | None:
    """The text of a successful reply."""
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"}
    data = None if body is None else json.dumps(body).encode()
    try:
        with CALLS.open(urllib.request.Request(url, data, headers), timeout=seconds) as reply:
            return reply.read().decode()
    except (OSError, HTTPException):
        return None


def wait_until(condition: Callable[[], object], seconds: float, poll: float = 0.5) -> bool:
    deadline = time.time() + seconds
    while not condition():
        if time.time() > deadline:
            return False
        time.sleep(poll)
    return True


class Host:
    """Machines are numbered in the order of the list of hosts. Those after its end are drivers."""

    def __init__(self, state: Path):
        self.state = state
        setup = json.loads((state / "setup.json").read_text())
        self.out = Path(setup["out"])
        self.folder = Path(setup["data"]) / "node"
        self.part: int = setup["index"] - len(CLUSTER["nodes"])
        self.is_driver = self.part >= 0
        driver = {"name": f"driver{self.part}", "roles": ["driver"], "url": None}
        self.node: dict[str, Any] = driver if self.is_driver else CLUSTER["nodes"][setup["index"]]

    def append(self, file: str, record: dict[str, Any]) -> None:
        with open(self.state / f"{file}.jsonl", "a") as lines:
            lines.write(json.dumps(record) + "\n")

    def read(self, file: str) -> list[dict[str, Any]]:
        path = self.state / f"{file}.jsonl"
        lines = path.read_text().splitlines() if path.exists() else []
        return [json.loads(line) for line in lines if line.endswith("}")]

    def note(self, event: str, **facts: object) -> None:
        self.append("events", {"event": event, "time": time.time(), **facts})

    def spawn(self, name: str, *command: object) -> None:
        with open(self.state / f"{name}.log", "a") as log:
            child = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (self.state / f"{name}.pid").write_text(f"{child.pid} {started_at(child.pid)}")

    def spawn_self(self, name: str, *words: object) -> None:
        self.spawn(name, sys.executable, "-B", KIT / "machine", self.state, "--foreground", *words)

    def pid(self, name: str) -> int | None:
        """Of the process that was spawned under this name, while it runs."""
        try:
            pid, start = (self.state / f"{name}.pid").read_text().split()
        except (OSError, ValueError):
            return None
        return int(pid) if started_at(int(pid)) == start else None

    def signal(self, name: str, number: signal.Signals) -> None:
        if pid := self.pid(name):
            os.kill(pid, number)

    def is_ready(self) -> bool:
        return call(self.node["url"] + "/readyz") is not None


def started_at(pid: int) -> str | None:
    """Tells a process from a later one with its number. None once it has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    return None if fields[0] == "Z" else fields[19]
