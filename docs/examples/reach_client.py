"""A small client for Reach. Run it to load some pairs and plan: reach_client.py CLUSTER_FOLDER"""

import collections
import contextlib
import csv
import http.client
import io
import itertools
import json
import math
import pathlib
import random
import re
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid


class Refused(Exception):
    """An answer that sending the same again will not change."""

    def __init__(self, status, problem):
        super().__init__(problem["detail"])
        self.status = status
        self.type = problem.get("type", "")
        self.bad_rows = problem.get("bad_rows", [])
        self.unknown_segments = problem.get("unknown_segments", [])
        self.unpriced_segments = problem.get("unpriced_segments", [])


def answer_to(request, timeout):
    """A reply that is cut in its headers looks whole, and fails only as JSON."""
    try:
        with urllib.request.urlopen(request, timeout=timeout) as answer:
            return json.load(answer)
    except urllib.error.HTTPError as error:
        if error.code == 429 or error.code >= 500:
            with contextlib.suppress(OSError, http.client.HTTPException, ValueError, LookupError, TypeError):
                error.msg = json.load(error)["detail"]  # A proxy's answer has none.
            raise
        raise Refused(error.code, json.load(error)) from None


def without(target, empty):
    """The same households, without naming some segments that have none. None if the target needs one of those."""
    def left(ids):
        return [left(each) if isinstance(each, list) else each for each in ids if each not in empty]

    rest = {field: left(ids) for field, ids in target.items()}
    all_of = rest.get("all_of", [])
    needs_one = len(all_of) < len(target.get("all_of", [])) or [] in all_of or (target.get("any_of") and not rest["any_of"])
    return None if needs_one else rest


class TokenFile:
    """Gives the token that a file has now, so that a JWT can be renewed while a program runs."""

    def __init__(self, path):
        self.path = pathlib.Path(path)
        self.last = self.read()

    def read(self):
        token = self.path.read_text("utf-8-sig").strip()
        if not re.fullmatch("[!-~]+", token):
            raise ValueError("the token's file must hold one token")
        return token

    def __call__(self):
        with contextlib.suppress(OSError, ValueError):  # It is being replaced.
            self.last = self.read()
        return self.last


class Reach:
    def __init__(self, urls, token):
        """`token` is a string, or a function that is asked before each attempt, such as a TokenFile."""
        self.urls = collections.deque(random.sample(urls, len(urls)))
        self.token = token

    def current_token(self):
        return self.token() if callable(self.token) else self.token

    @classmethod
    def in_folder(cls, path):
        """The cluster that `./reach up` made in a folder."""
        folder = pathlib.Path(path)
        urls = json.loads((folder / "cluster.json").read_text())["urls"]
        return cls(urls, (folder / "token").read_text().strip())

    def fence(self):
        return self.call("/v1/fence", None, {}, timeout=10)

    def mark(self):
        """The cluster's count of changes, by which a fence says when a change was sent."""
        return self.fence()["mark"]

    def ingest(self, rows, marks=None, verbatim_ids=False, allow_segments=(), day=None, many_segments=False):
        """Like `save`, and returns only the snapshot."""
        return self.save(rows, marks, verbatim_ids, allow_segments, day, many_segments)["snapshot"]

    def save(self, rows, marks=None, verbatim_ids=False, allow_segments=(), day=None, many_segments=False):
        """Saves (segment, household, op) rows, whole or not at all. The answer has the snapshot and expired.

        `marks` gives the mark for each attempt. By default each is read just before it.
        `allow_segments` are meant as written, though they look like mistakes, as "NA" does.
        `day` is the date in UTC from which they expire. By default it is today.
        `many_segments` says that new segments are meant, though the columns look swapped.
        """
        body = io.StringIO()
        csv.writer(body).writerows([("segment", "household", "op"), *rows])
        query = [("verbatim_ids", "true")] if verbatim_ids else []
        query += [("allow_segment", segment) for segment in allow_segments]
        query += [("day", day)] if day else []
        query += [("many_segments", "true")] if many_segments else []
        path = "/v1/batches" + ("?" + urllib.parse.urlencode(query) if query else "")
        return self.change(path, body.getvalue(), {"Content-Type": "text/csv"}, marks)

    def change(self, path, body, headers, marks=None):
        # Every attempt has the same key, so the change takes effect once.
        headers = {**headers, "Idempotency-Key": str(uuid.uuid4())}
        began = self.mark()
        for overtaken, seen in enumerate(marks or itertools.chain([began], iter(self.mark, None))):
            # The fence keeps a copy that is held up on its way from undoing a later change.
            headers["Reach-Fence"] = f"seen={seen}, began={min(began, seen)}, overtaken={overtaken}"
            try:
                return self.post(path, body, headers)
            except Refused as refusal:
                if refusal.status != 412:
                    raise

    def replace(self, rows, prefix=None, allow_shrink=False):
        """Makes the segments of (segment, household) rows hold exactly those households, all at once.

        With a `prefix`, the segments under it that have no row are emptied too.
        The answer has the snapshot, pairs_before and segments_emptied.
        """
        load = self.change("/v1/loads", json.dumps({"mode": "replace", "prefix": prefix}), {})["load"]
        rows = iter(rows)
        while batch := list(itertools.islice(rows, 200_000)):
            body = io.StringIO()
            csv.writer(body).writerows([("segment", "household"), *batch])
            self.change(f"/v1/batches?load={load}", body.getvalue(), {"Content-Type": "text/csv"})
        return self.change(f"/v1/loads/{load}/commit?allow_shrink={json.dumps(allow_shrink)}", "", {})

    def leave_signs(self, feed, signs):
        """Has the cluster keep some short words for a connector, which outlast the connector's own state."""
        self.post(f"/v1/feeds/{feed}", json.dumps({"signs": list(signs)}), {})

    def feed(self, feed):
        """Its `signs`, and whether some may be missing since they are `withheld` or the cluster was `restored`."""
        try:
            return self.call(f"/v1/feeds/{feed}", None, {})
        except Refused as refusal:
            if refusal.status != 404:
                raise
            return {"signs": [], "withheld": False, "restored": False}  # A gateway of 0.7.0 knows none.

    def snapshot(self):
        """The newest snapshot. Note it before a change that you may want to revert."""
        return self.call("/v1/snapshot", None, {})["snapshot"]

    def snapshot_at(self, time):
        """The newest snapshot at a time such as "2027-01-31T23:00:00Z", if it can still be pinned."""
        return self.call("/v1/history/snapshot?" + urllib.parse.urlencode({"at": time}), None, {})["snapshot"]

    def history(self, **query):
        """Yields the changes that took effect, the newest first. Takes `since` and `prefix`."""
        while True:
            page = self.call("/v1/history?" + urllib.parse.urlencode(query), None, {})
            yield from page["entries"]
            if "next" not in page:
                return
            query["after"] = page["next"]

    def revert(self, snapshot, segments=(), prefixes=()):
        """Gives segments the pairs that they had then. The answer has the snapshot, added and removed."""
        body = {"snapshot": snapshot, "segments": list(segments), "prefixes": list(prefixes)}
        return self.change("/v1/reverts", json.dumps(body), {})

    def set_pin_seconds(self, seconds):
        """Sets how long a snapshot can be pinned or reverted to. For operators."""
        return self.change("/v1/pin-period", json.dumps({"pin_seconds": seconds}), {})["snapshot"]

    def expire(self, prefix, days):
        """Makes pairs count for that many days under a prefix, or ends the rule with 0. For operators."""
        return self.change("/v1/expiry", json.dumps({"prefix": prefix, "days": days}), {})["snapshot"]

    def expiry_rules(self):
        return self.call("/v1/expiry", None, {})["rules"]

    def create_token(self, name, role, prefixes=None, expires_seconds=None):
        """The secret of a new token. With prefixes, it sees and changes only segments under them. For operators."""
        wanted = {"name": name, "role": role, "prefixes": prefixes, "expires_seconds": expires_seconds}
        return self.change("/v1/tokens", json.dumps(wanted), {})["token"]

    def set_sign_on(self, issuer, audience, grants, **more):
        """Has an OpenID Connect issuer's JWTs count as tokens. A grant has a group, a role and perhaps prefixes. For operators."""
        return self.change("/v1/sign-on", json.dumps({"issuer": issuer, "audience": audience, "grants": grants, **more}), {})

    def digests(self):
        """The cluster's lengths of digest or UUID, and the case and form of each."""
        return self.call("/v1/digests", None, {})

    def set_digest_case(self, length, case, force=False):
        """Allows a length of digest, and sets its case to lower, upper or as_written. For operators."""
        return self.change("/v1/digests", json.dumps({"length": length, "case": case, "force": force}), {})

    def describe(self, rows, columns=("name", "cpm")):
        """Sets details from up to 100,000 rows of a segment and these columns. None clears a value.

        The answer has the snapshot, and the unknown_segments that were passed over.
        """
        body = io.StringIO()
        csv.writer(body).writerows([("segment", *columns), *rows])
        return self.change("/v1/details", body.getvalue(), {"Content-Type": "text/csv"})

    def segments(self, words="", prefix=""):
        """Yields every segment of one snapshot with each word in its ID or name, in the order of IDs."""
        query = {"words": words, "prefix": prefix, "limit": 1000, "after": ""}
        while query["after"] is not None:
            page = self.call("/v1/segments?" + urllib.parse.urlencode(query), None, {})
            yield from page["segments"]
            query.update(after=page.get("next"), snapshot=page["snapshot"], cluster=page["cluster"])

    def like(self, seed, **query):
        """The segments of the highest index against a seed. Takes prefix, words, limit, min_index and min_overlap."""
        return self.call("/v1/segments?" + urllib.parse.urlencode({"like": seed, **query}), None, {})["segments"]

    def plan(self, **question):
        """Takes the fields of a plan, such as budget=5000 and impressions=10. With prove=True, give it a long timeout_ms.

        `candidates` and `exclude` are each a selection or a list of them, such as [{"words": "health"}, {"prefixes": ["zenith/"]}].
        A seed narrows candidates, as in {"like": {"all_of": ["crm/leads"]}, "min_index": 2}.
        """
        return self.ask("/v1/plans", question)

    def curve(self, points, **question):
        """The plans for so many evenly spaced budgets up to the question's, on one snapshot."""
        last = self.plan(**question)
        budgets = [question["budget"] * part / points for part in range(1, points)]
        return [*filter(None, (self.plan_again(last, budget=budget) for budget in budgets)), last]

    def plan_for(self, households, **question):
        """The cheapest plan found to reach so many, or without impressions the shortest. If none does, the nearest."""
        best, priced, too_little = self.plan(**{**question, "exact": True}), "impressions" in question, 0
        for _ in range(20):
            enough = best["cost"] if priced else len(best["segments"])
            guess = (math.sqrt(too_little * enough) or enough / 2) if priced else (too_little + enough) // 2
            if best["reach"] < households or guess <= too_little * (1.002 if priced else 1):
                break
            plan = self.plan_again(best, **{"budget" if priced else "k": guess})
            if plan and plan["reach"] >= households:
                best = plan
            else:
                too_little = guess
        return best

    def plan_again(self, plan, **changes):
        """Asks a plan's question of its snapshot, with some changes. None if those leave no room for `include`."""
        question = {**plan["question"], "snapshot": plan["snapshot"], "cluster": plan["cluster"], **changes}
        try:
            return self.plan(**question) if question["k"] >= len(question.get("include", [])) else None
        except Refused as refusal:
            if not refusal.type.endswith(":over-budget"):
                raise
            return None

    def count(self, segments, **question):
        """Takes the other fields of a count, such as target, impressions, skip_unknown, breakdown and compare."""
        return self.ask("/v1/reach", {"segments": segments, **question})

    def recount(self, plan, **question):
        """Counts a saved plan's picks and target on the newest data, without segments that are gone.

        `unmatched` lists those. It is refused if the target has no household without them.
        """
        picks, target, lost = [pick["id"] for pick in plan["segments"]], plan["question"].get("target"), []
        while True:
            try:
                answer = self.count(picks, **{"target": target, "skip_unknown": True, **question})
                return {**answer, "unmatched": answer.get("unmatched", []) + lost}
            except Refused as refusal:
                left = without(target or {}, refusal.unknown_segments)
                if left in (None, target or {}):
                    raise
                target, lost = left, lost + refusal.unknown_segments

    def ask(self, path, question):
        timeout = question.get("timeout_ms", 30_000) / 1000 + 35
        return self.call(path, json.dumps(question).encode(), {}, timeout=timeout)

    def post(self, path, body, headers, retry_seconds=120):
        return self.call(path, body.encode(), headers, retry_seconds)

    def call(self, path, body, headers, retry_seconds=120, timeout=65):
        """Tries the gateways in turn, from the last that worked, until one answers or the time is up."""
        give_up = time.monotonic() + retry_seconds
        while True:
            token = self.current_token()
            request = urllib.request.Request(self.urls[0] + path, body, {**headers, "Authorization": f"Bearer {token}"})
            try:
                return answer_to(request, timeout)
            except Refused as refusal:
                if refusal.status != 401 or self.current_token() == token:
                    raise
                failure, pause = refusal, 0.2
            except urllib.error.HTTPError as error:
                wait = error.headers.get("Retry-After", "")
                failure, pause = error, int(wait) if wait.isdigit() else 1
            except (OSError, http.client.HTTPException, json.JSONDecodeError, UnicodeDecodeError) as error:
                failure, pause = error, 0.2
            self.urls.rotate(-1)
            if time.monotonic() > give_up:
                raise failure
            time.sleep(pause)


if __name__ == "__main__":
    reach = Reach.in_folder(sys.argv[1])
    for name, start, end in [("news", 0, 600), ("sport", 100, 600), ("travel", 500, 900)]:
        reach.ingest((f"example/{name}", f"example-{number}", "add") for number in range(start, end))
    reach.describe([("example/news", "Morning news readers", "1.25"), ("example/travel", "Frequent flyers", "2.5")])
    for segment in reach.segments(words="flyers", prefix="example/"):
        print(segment["id"], "is", segment["name"], "at", segment["cpm"])
    plan = reach.plan(k=2, candidates={"prefixes": ["example/"]})
    for pick in plan["segments"]:
        print(pick["id"], "adds", pick["gain"])
    print(plan["reach"], "households in all")
    for part in reach.recount(plan, breakdown=True)["segments"]:
        print("dropping", part["id"], "would lose", part["unique"])
    plan = reach.plan(k=2, candidates={"prefixes": ["example/"]}, impressions=10, budget=10)
    print("a budget of 10 reaches", plan["reach"], "households for", plan["cost"])
