"""A small client for Reach. Run it to load some pairs and plan: reach_client.py CLUSTER_FOLDER"""

import csv
import http.client
import io
import itertools
import json
import pathlib
import sys
import time
import urllib.error
import urllib.request
import uuid


class Refused(Exception):
    """An answer that no retry will change."""

    def __init__(self, problem):
        super().__init__(problem["detail"])
        self.bad_rows = problem.get("bad_rows", [])


class Reach:
    def __init__(self, urls, token):
        self.urls = itertools.cycle(urls)
        self.token = token

    @classmethod
    def in_folder(cls, path):
        """The cluster that `./reach up` made in a folder."""
        folder = pathlib.Path(path)
        urls = json.loads((folder / "cluster.json").read_text())["urls"]
        return cls(urls, (folder / "token").read_text().strip())

    def ingest(self, rows):
        """Saves (segment, household, op) rows, whole or not at all, and returns their snapshot."""
        body = io.StringIO()
        csv.writer(body).writerows([("segment", "household", "op"), *rows])
        # Every attempt has the same key, so the batch takes effect once.
        headers = {"Content-Type": "text/csv", "Idempotency-Key": str(uuid.uuid4())}
        return self.post("/v1/batches", body.getvalue(), headers)["snapshot"]

    def plan(self, **question):
        return self.post("/v1/plans", json.dumps(question), {})

    def post(self, path, body, headers, retry_seconds=120):
        """Tries the gateways in turn, until one answers or the time is up."""
        headers = {**headers, "Authorization": f"Bearer {self.token}"}
        give_up = time.monotonic() + retry_seconds
        while True:
            request = urllib.request.Request(next(self.urls) + path, body.encode(), headers)
            try:
                with urllib.request.urlopen(request, timeout=65) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as error:
                if error.code != 429 and error.code < 500:
                    raise Refused(json.load(error)) from None
                failure, pause = error, int(error.headers.get("Retry-After", 1))
            except (OSError, http.client.HTTPException) as error:
                failure, pause = error, 0.2
            if time.monotonic() > give_up:
                raise failure
            time.sleep(pause)


if __name__ == "__main__":
    reach = Reach.in_folder(sys.argv[1])
    for name, start, end in [("news", 0, 600), ("sport", 100, 600), ("travel", 500, 900)]:
        reach.ingest((f"example/{name}", f"example-{number}", "add") for number in range(start, end))
    plan = reach.plan(k=2, candidates={"prefixes": ["example/"]})
    for pick in plan["segments"]:
        print(pick["id"], "adds", pick["gain"])
    print(plan["reach"], "households in all")
