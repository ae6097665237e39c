#!/usr/bin/env python3
"""Records a history on a local cluster while nodes fail, and checks it against the promises."""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker import Checker, get_outcome
from cluster import CEDARTX, PORT_COUNT, Cluster
from corruptions import check_corruptions
from faults import inject_faults
from workload import ALL_KEYS, Workload


def retry_request(request, expected_codes=(200,), timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while (response := request())[0] not in expected_codes:
        if time.monotonic() > deadline:
            raise RuntimeError(f"no final reply in timeout_seconds={timeout_seconds}: {response}")
    return response[1]


def read_all_keys(workload, **fields):
    body = {"keys": ALL_KEYS, "entry_limit": 10_000}
    retry_request(lambda: workload.record_request("read", "POST", "/v1/read", body, **fields))


def settle_transactions(workload):
    """Asks for every status, and then resends every body, which must change nothing."""
    bodies = {}
    for event in workload.history:
        if "id" in event:
            steps = bodies.setdefault(event["id"], [])
            if "steps" in event and event["steps"] not in steps:
                steps.append(event["steps"])

    def settle_transaction(transaction_id):
        retry_request(lambda: workload.query_outcome(transaction_id, timeout_millis=5000))
        for steps in bodies[transaction_id]:
            retry_request(
                lambda s=steps: workload.send_commit(transaction_id, s, timeout_millis=5000),
                expected_codes=(200, 409, 422),
            )

    with ThreadPoolExecutor(32) as executor:
        list(executor.map(settle_transaction, bodies))
    return list(bodies)


def record_history(directory, arguments, history):
    with Cluster(directory / "source", arguments.base_port, arguments.shards) as cluster:
        cluster.start_nodes(*cluster.members)
        cluster.wait_until_ready()
        workload = Workload(cluster, history)
        with ThreadPoolExecutor(arguments.clients) as executor:
            clients = [executor.submit(workload.run_client) for _ in range(arguments.clients)]
            try:
                inject_faults(cluster, workload, arguments.rounds)
            finally:
                workload.stopped.set()
        for client in clients:
            client.result()
        transaction_ids = settle_transactions(workload)
        read_all_keys(workload)
    with Cluster(directory / "restored", arguments.base_port + PORT_COUNT, 7) as restored:
        restored.start_nodes(*restored.members)
        restored.wait_until_ready()
        restored.run_command("restore", cluster.directory / "backup")
        workload = Workload(restored, history)
        read_all_keys(workload, restored=True)

        def inspect_transaction(transaction_id):
            retry_request(lambda: workload.query_outcome(transaction_id, "inspect", restored=True))

        with ThreadPoolExecutor(32) as executor:
            list(executor.map(inspect_transaction, transaction_ids))


def report_history(history):
    """Prints counts and violations. Returns True if there is no violation."""
    checker = Checker(history)
    replies = Counter(f"{e['kind']} {e.get('code', '')}".strip() for e in history)
    outcomes = Counter(
        "COMMITTED" if outcome[0] == "COMMITTED" else outcome[1]
        for events in checker.requests.values()
        for outcome in set(map(get_outcome, events)) - {None}
    )
    print(json.dumps({"events": replies, "outcomes": outcomes}, sort_keys=True))
    for promise, examples in checker.violations.items():
        print(f"VIOLATION {promise}: count={len(examples)} first={str(examples[0])[:2000]}")
    if not checker.violations:
        check_corruptions(history)
        print("No violation.")
    return not checker.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7600, help="the first of 24 ports")
    parser.add_argument("--shards", type=int, default=60)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--rounds", type=int, default=1, help="repetitions of each node fault")
    parser.add_argument("--history", type=Path, help="only check this recorded history.jsonl")
    arguments = parser.parse_args()
    if arguments.history:
        with arguments.history.open() as lines:
            return report_history([json.loads(line) for line in lines])
    subprocess.run([CEDARTX, "--help"], stdout=subprocess.DEVNULL, check=True)  # Builds.
    sys.setswitchinterval(0.001)  # The proxies share the interpreter with the clients.
    directory = Path(tempfile.mkdtemp(prefix="promise-check-"))
    print(f"History and node logs: {directory}", flush=True)
    history = []
    try:
        record_history(directory, arguments, history)
    finally:
        with (directory / "history.jsonl").open("w") as output:
            output.writelines(json.dumps(event) + "\n" for event in history)
    return report_history(history)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
