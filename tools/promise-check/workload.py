"""HTTP clients that record every request and reply in a history."""

import random
import threading
import time
import uuid

from cluster import send_request, start_thread


def create_keys(prefix, count):
    return [{"partition": f"{prefix}/{index}", "item": "a"} for index in range(count)]


NOTES = create_keys("note", 24)
COUNTERS = create_keys("citation", 3)
LOGS = create_keys("progress", 24)
SKEW_KEYS = create_keys("skew", 4)
MIXED_KEYS = create_keys("mixed", 4)
RANGE_KEYS = [{"partition": f"range/{p}", "item": f"i{i}"} for p in range(2) for i in range(4)]
ALL_KEYS = NOTES + COUNTERS + LOGS + SKEW_KEYS + MIXED_KEYS + RANGE_KEYS


def create_id():
    return str(uuid.uuid4())


def create_put(key, expected_version):
    return key | {"op": "put", "value": create_id(), "expected_version": expected_version}


def create_commuting_steps():
    """Returns steps without a condition, in which no version check can hide a duplicate."""
    return [
        random.choice(COUNTERS) | {"op": "add", "delta": random.randint(1, 10**9)},
        random.choice(LOGS) | {"op": "append", "value": create_id()[:13]},
    ]


def run_concurrently(*tasks):
    for thread in [start_thread(task) for task in tasks]:
        thread.join()


class Workload:
    def __init__(self, cluster, history):
        self.cluster = cluster
        self.history = history
        self.stopped = threading.Event()
        self.snapshots = []
        self.delayed_commits = []
        self.stale_leader = None  # A node that gets half of all requests.

    def record_request(self, kind, method, path, body=None, **fields):
        node = random.choice(self.cluster.members)
        if self.stale_leader is not None and random.random() < 0.5:
            node = self.stale_leader
        timeout_millis = fields.pop("timeout_millis", random.choice([20, 1000, 1000, 2000, 2000]))
        # A short socket timeout abandons a request that is still running.
        timeout_seconds = 0.01 if random.random() < 0.03 else timeout_millis / 1000 + 0.5
        path += f"{'&' if '?' in path else '?'}timeout_millis={timeout_millis}"
        event = {"kind": kind, "node": node, "body": body, "start": time.monotonic(), **fields}
        port = self.cluster.base_port + node
        code, reply = send_request(port, method, path, body, timeout_seconds)
        self.history.append(event | {"end": time.monotonic(), "code": code, "reply": reply})
        if code in (0, 429, 503):
            time.sleep(0.05)
        return code, reply

    def send_commit(self, transaction_id, steps, wire_steps=None, **fields):
        path = f"/v1/transactions/{transaction_id}/commit"
        body = {"steps": wire_steps or steps}
        fields |= {"id": transaction_id, "steps": steps}
        return self.record_request("commit", "POST", path, body, **fields)

    def query_outcome(self, transaction_id, action="status", **fields):
        path = f"/v1/transactions/{transaction_id}"
        method, path = ("GET", path) if action == "inspect" else ("POST", f"{path}/{action}")
        return self.record_request(action, method, path, id=transaction_id, **fields)

    def read_keys(self, keys, **options):
        body = {"keys": keys, "entry_limit": 5} | options
        code, reply = self.record_request("read", "POST", "/v1/read", body)
        if code == 200:
            self.snapshots.append(reply["snapshot"])
        return [record["version"] for record in reply["records"]] if code == 200 else None

    def commit_with_retry(self, steps, transaction_id=None, wire_steps=None):
        transaction_id = transaction_id or create_id()
        if random.random() < 0.1:
            self.delayed_commits.append((transaction_id, steps, wire_steps))
        for _ in range(random.randint(1, 3)):
            if self.send_commit(transaction_id, steps, wire_steps)[0] in (200, 409, 422):
                return

    def create_save(self):
        note = random.choice(NOTES)
        versions = self.read_keys([note])
        return [create_put(note, versions[0] if versions else "absent"), *create_commuting_steps()]

    def save_note(self):
        self.commit_with_retry(self.create_save())

    def race_two_edits(self):
        first = self.create_save()
        second = [first[0] | {"value": create_id()}, *create_commuting_steps()]
        run_concurrently(*(lambda s=s: self.commit_with_retry(s) for s in (first, second)))

    def send_duplicates(self):
        transaction_id, steps = create_id(), create_commuting_steps()
        run_concurrently(*[lambda: self.commit_with_retry(steps, transaction_id)] * 3)

    def race_two_bodies(self):
        transaction_id = create_id()
        run_concurrently(*[lambda: self.send_commit(transaction_id, create_commuting_steps())] * 2)

    def resend_delayed_commit(self):
        if self.delayed_commits:
            self.send_commit(*random.choice(self.delayed_commits))

    def race_status_query(self):
        transaction_id = create_id()

        def query_after_delay():
            time.sleep(random.choice([0, 0.002, 0.01, 0.04]))
            self.query_outcome(transaction_id, random.choice(["status", "abort", "inspect"]))
            self.read_keys(COUNTERS)

        steps = create_commuting_steps()
        run_concurrently(lambda: self.commit_with_retry(steps, transaction_id), query_after_delay)

    def stage_and_stall(self):
        transaction_id, steps = create_id(), self.create_save()
        wire_steps = list(steps)
        lifetime_seconds = random.choice([1, 600, 600])
        for index in range(random.randint(1, 3)):
            path = f"/v1/transactions/{transaction_id}/steps/{index}"
            path += f"?lifetime_seconds={lifetime_seconds}"
            code, reply = self.record_request("stage", "PUT", path, steps[index], id=transaction_id)
            if code == 200:
                wire_steps[index] = {"staged": reply["digest"]}
        self.stopped.wait(random.choice([0, 0, 0.1, 1, 3]))
        if random.random() < 0.9:
            self.commit_with_retry(steps, transaction_id, wire_steps)

    def attempt_write_skew(self):
        keys = random.sample(SKEW_KEYS, 2)
        if versions := self.read_keys(keys):

            def commit_side(side):
                check = keys[1 - side] | {"op": "check", "expected_version": versions[1 - side]}
                self.commit_with_retry([create_put(keys[side], versions[side]), check])

            run_concurrently(lambda: commit_side(0), lambda: commit_side(1))

    def attempt_phantom(self):
        body = {"partition": random.choice(RANGE_KEYS)["partition"], "prefix": "i"}
        code, reply = self.record_request("scan", "POST", "/v1/scan", body)
        if code == 200:
            key = random.choice(RANGE_KEYS)
            delete = key | {"op": "delete", "expected_version": "any"}
            write = random.choice([create_put(key, "any"), delete])
            check = body | {"op": "check_range", "snapshot": reply["snapshot"]}
            self.commit_with_retry([check, write])

    def write_mixed_kinds(self):
        steps = []
        for key in random.choices(MIXED_KEYS, k=2):
            operations = [
                create_put(key, random.choice(["any", "absent"])),
                key | {"op": "delete", "expected_version": "any"},
                key | {"op": "add", "delta": random.randint(-99, 99)},
                key | {"op": "append", "value": create_id()},
            ]
            steps.append(random.choice(operations))
        self.commit_with_retry(steps)

    def read_snapshot(self):
        options = random.choice([{}, {}, {}, {"allow_stale": True}, None])
        if options is None:
            options = {"snapshot": random.choice(self.snapshots)} if self.snapshots else {}
        self.read_keys(random.sample(ALL_KEYS, random.choice([1, 1, 6, 30])), **options)

    def run_client(self):
        operations = [
            *[self.save_note, self.read_snapshot] * 3,
            self.race_two_edits,
            self.send_duplicates,
            self.race_two_bodies,
            self.resend_delayed_commit,
            self.race_status_query,
            self.stage_and_stall,
            self.attempt_write_skew,
            self.attempt_phantom,
            self.write_mixed_kinds,
        ]
        while not self.stopped.is_set():
            random.choice(operations)()
