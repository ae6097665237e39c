"""Checks a history by replaying its commits in timestamp order on a sequential model."""

import bisect
import itertools
import json
from collections import defaultdict
from typing import NamedTuple

from lifetimes import generate_expiries
from staging_checks import find_staging_violations

WRITE_KINDS = {"put": "value", "add": "counter", "append": "log", "delete": "absent"}
EXPIRED_OUTCOMES = {("ABORTED", "SNAPSHOT_EXPIRED"), ("ABORTED", "TIMED_OUT")}


class State(NamedTuple):
    timestamp: int = 0
    kind: str = "absent"
    content: object = None
    first_send: float = 0


class Commit(NamedTuple):
    timestamp: int
    id: str
    steps: list
    first_send: float


def get_key(record):
    return record["partition"], record.get("item", "")


def get_outcome(event):
    """Returns the final outcome that the reply of event reports, or None."""
    reply = event.get("reply", {})
    if reply.get("status") == "COMMITTED":
        return "COMMITTED", int(reply["commit_timestamp"])
    return ("ABORTED", reply["reason"]) if reply.get("status") == "ABORTED" else None


def is_read(event):
    return event["kind"] in ("read", "scan") and event["code"] == 200


def is_fresh_read(event):
    return is_read(event) and not {"snapshot", "allow_stale"} & event["body"].keys()


class Checker:
    """violations maps the name of each broken promise to its counterexamples."""

    def __init__(self, history):
        self.history = [event for event in history if not event.get("restored")]
        self.violations = defaultdict(list)
        self.timelines = defaultdict(lambda: [State()])
        self.commits = {}
        self.requests = defaultdict(list)
        for event in self.history:
            if "id" in event:
                self.requests[event["id"]].append(event)
        for transaction_id, events in self.requests.items():
            self.check_outcomes(transaction_id, events)
            commit = self.commits.get(transaction_id)
            for promise, example in find_staging_violations(events, commit):
                self.violations[promise].append(example)
        commits = sorted(self.commits.values())
        for commit in commits:
            self.apply_commit(commit)
        self.check_conditions(commits)
        for event in self.history:
            if is_read(event):
                self.check_read(event, int(event["reply"]["snapshot"]))
            elif event["kind"] == "commit" and get_outcome(event) == ("ABORTED", "CONFLICT"):
                self.check_conflict(event)
            elif event["kind"] == "no_majority":
                self.check_no_majority(event)
            elif event["kind"] == "backup":
                self.check_restore(event, [other for other in history if other.get("restored")])
            if event.get("outlives_snapshot") and get_outcome(event) in EXPIRED_OUTCOMES:
                self.violations["staged conditions stay checkable"].append(event)
            if event.get("code") in ((500,) if event.get("may_be_invalid") else (400, 500)):
                self.violations["unexpected error"].append(event)
        self.check_real_time_order()
        self.lifetime_margins = {}
        self.check_lifetimes()

    def check_lifetimes(self):
        fresh_reads = filter(is_fresh_read, self.history)
        for promise, event, margin in generate_expiries(self.history, self.requests, fresh_reads):
            self.lifetime_margins[promise] = min(margin, self.lifetime_margins.get(promise, margin))
            if margin < 0:
                self.violations[promise].append((margin, event))

    def check_outcomes(self, transaction_id, events):
        outcomes = set(map(get_outcome, events)) - {None}
        if len(outcomes) != 1:
            self.violations["one final outcome"].append((transaction_id, outcomes))
        timestamps = [value for status, value in outcomes if status == "COMMITTED"]
        if not timestamps:
            return
        sends = [event for event in events if event["kind"] == "commit"]
        bodies = {json.dumps(event["steps"]) for event in sends if event["code"] == 200}
        if len(bodies) != 1:
            self.violations["one body per ID"].append((transaction_id, bodies))
            return
        steps = json.loads(bodies.pop())
        sends = [event for event in sends if event["steps"] == steps]
        if any(event["reply"].get("error") == "ID_REUSED" for event in sends):
            self.violations["one body per ID"].append((transaction_id, "false ID_REUSED"))
        first_send = min(event["start"] for event in sends)
        self.commits[transaction_id] = Commit(timestamps[0], transaction_id, steps, first_send)

    def get_state(self, key, timestamp):
        timeline = self.timelines[key]
        return timeline[bisect.bisect_right(timeline, timestamp, key=lambda s: s.timestamp) - 1]

    def apply_commit(self, commit):
        for index, step in enumerate(commit.steps):
            if kind := WRITE_KINDS.get(step["op"]):
                timeline = self.timelines[get_key(step)]
                previous, content = timeline[-1], step.get("value")
                if "absent" not in (kind, previous.kind) and kind != previous.kind:
                    self.violations["one kind per key"].append((commit, previous.kind))
                    previous = State()
                if kind == "counter":
                    content = (previous.content or 0) + step["delta"]
                elif kind == "log":
                    entry = (commit.timestamp, commit.id, index, step["value"])
                    content = (*(previous.content or ()), entry)
                timeline.append(State(commit.timestamp, kind, content, commit.first_send))

    def get_guarded_keys(self, step):
        if step["op"] == "check_range":
            partition, prefix = step["partition"], step["prefix"]
            return [k for k in self.timelines if k[0] == partition and k[1].startswith(prefix)]
        return [get_key(step)] if step.get("expected_version", "any") != "any" else []

    @staticmethod
    def is_satisfied(step, state):
        if step["op"] == "check_range":
            return state.timestamp <= int(step["snapshot"])
        expected = step["expected_version"]
        if expected.startswith("absent"):
            since = expected.partition("@")[2].partition(":")[0]
            return state.kind == "absent" and (not since or state.timestamp <= int(since))
        return state.kind != "absent" and state.timestamp == int(expected)

    def check_conditions(self, commits):
        for timestamp, group in itertools.groupby(commits, key=lambda commit: commit.timestamp):
            accesses = defaultdict(set)
            for commit in group:
                for step in commit.steps:
                    if step["op"] in WRITE_KINDS:
                        accesses[get_key(step)].add((commit.id, step["op"]))
                    for key in self.get_guarded_keys(step):
                        accesses[key].add((commit.id, "check"))
                        if not self.is_satisfied(step, self.get_state(key, timestamp - 1)):
                            self.violations["stale version refused"].append((commit.id, step))
            for key, pairs in accesses.items():
                ids, operations = map(set, zip(*pairs, strict=True))
                if len(ids) > 1 and operations not in ({"add"}, {"append"}, {"check"}):
                    self.violations["equal timestamps commute"].append((timestamp, key, pairs))

    def check_conflict(self, event):
        """A commit that was sent before this reply must violate a condition on a listed key."""
        listed_partitions = {conflict["partition"] for conflict in event["reply"]["conflicts"]}
        for request in self.requests[event["id"]]:
            for step in request.get("steps", []):
                for key in self.get_guarded_keys(step):
                    # The state before a read's version cannot justify a conflict.
                    version = step.get("snapshot") or step["expected_version"].partition(":")[0]
                    since = int(version.removeprefix("absent").removeprefix("@") or 0)
                    if key[0] in listed_partitions and any(
                        since < state.timestamp
                        and state.first_send < event["end"]
                        and not self.is_satisfied(step, state)
                        for state in reversed(self.timelines[key])
                    ):
                        return
        self.violations["no false conflict"].append(event)

    def check_read(self, event, snapshot):
        body, records = event["body"], event["reply"]["records"]
        if event["kind"] == "scan":
            keys = sorted(self.get_guarded_keys(body | {"op": "check_range"}))
            keys = [key for key in keys if self.get_state(key, snapshot).kind != "absent"]
        else:
            keys = list(map(get_key, body["keys"]))
        if keys != list(map(get_key, records)) or int(body.get("snapshot", snapshot)) != snapshot:
            self.violations["exact snapshot"].append(event)
            return
        for key, record in zip(keys, records, strict=True):
            timestamp, kind, content, _ = self.get_state(key, snapshot)
            actual = record.get("value")
            if kind == "counter":
                content = str(content)
            elif kind == "log":
                content = list(content[-body["entry_limit"] :]), len(content) > body["entry_limit"]
                entries = [
                    (int(e["commit_timestamp"]), e["transaction_id"], e["step_index"], e["value"])
                    for e in record.get("entries", [])
                ]
                actual = entries, "cursor" in record
            version = record["version"] if kind == "absent" else str(timestamp)
            if (record["kind"], record["version"], actual) != (kind, version, content):
                self.violations["exact snapshot"].append((snapshot, record, timestamp, content))

    def check_real_time_order(self):
        """An operation follows all that any client was told of before the operation was sent."""
        replies = []
        starts = [(c.first_send, c.timestamp - 1, c.id) for c in self.commits.values()]
        for event in self.history:
            if is_read(event):
                replies.append((event["end"], int(event["reply"]["snapshot"])))
            elif (outcome := get_outcome(event)) and outcome[0] == "COMMITTED":
                replies.append((event["end"], outcome[1]))
            if is_fresh_read(event) or event["kind"] == "backup":
                starts.append((event["start"], int(event["reply"]["snapshot"]), event["kind"]))
        replies.sort()
        maxima = [0, *itertools.accumulate((timestamp for _, timestamp in replies), max)]
        for start, timestamp, name in starts:
            known_timestamp = maxima[bisect.bisect_left(replies, (start,))]
            if timestamp < known_timestamp:
                self.violations["real-time order"].append((name, timestamp, known_timestamp))

    def check_no_majority(self, interval):
        for event in self.history:
            commit = self.commits.get(event.get("id"))
            if commit and get_outcome(event):
                start = commit.first_send
            elif is_fresh_read(event):
                start = event["start"]
            else:
                continue
            if interval["start"] < start and event["end"] < interval["end"]:
                self.violations["no service without majority"].append(event)

    def check_restore(self, backup, events):
        snapshot = int(backup["reply"]["snapshot"])
        for event in events:
            if is_read(event):
                self.check_read(event, snapshot)
            elif "id" in event and event["code"] == 200:
                commit, outcome = self.commits.get(event["id"]), get_outcome(event)
                expected = commit.timestamp if commit and commit.timestamp <= snapshot else None
                actual = outcome[1] if outcome and outcome[0] == "COMMITTED" else None
                if actual != expected:
                    self.violations["restored outcomes"].append((event, expected))
