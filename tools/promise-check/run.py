#!/usr/bin/env python3
"""Records a history on a local cluster while nodes fail, and checks it against the promises."""

import argparse
import gc
import json
import random
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checker import Checker, get_outcome
from cluster import CEDARTX, MAX_NODE_COUNT, PORT_COUNT, Cluster
from concurrency import start_tasks
from corruptions import check_corruptions
from faults import FAULTS, create_schedule, inject_faults
from staging_clients import run_lifetime_client, run_staging_client
from workload import COLD_KEYS, Workload, retry_request

PROCESS_COUNT = 4


def start_recording(workload, function, inputs):
    """Calls function for each of inputs, on the threads of several processes.

    Returns a function that waits for them, and adds their events to the history of workload.
    """
    seed = random.random()

    def record_events(index):
        random.seed(seed + index)
        workload.history = []
        with ThreadPoolExecutor(min(len(inputs), 64)) as executor:
            list(executor.map(function, inputs[index::PROCESS_COUNT]))
        return workload.history

    get_results = start_tasks(record_events, range(PROCESS_COUNT))
    return lambda: workload.history.extend(event for events in get_results() for event in events)


def report_coverage(cluster):
    """Prints lower bounds of the events of all nodes, and fails if a mechanism was not in use."""
    counts = Counter()
    for (_, name), count in cluster.event_counts.items():
        counts[name] += count
    counts["blob_files"] = len(list(cluster.directory.rglob("*.values*")))
    counts["sst_files"] = len(list(cluster.directory.rglob("*.sst")))
    print(json.dumps({"server_events": +counts}, sort_keys=True), flush=True)
    for name in ("counter_folded", "snapshot_expired", "staged_expired", "blob_files", "sst_files"):
        if not counts[name]:
            raise RuntimeError(f"the run did not cover event={name}")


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

    start_recording(workload, settle_transaction, list(bodies))()
    return list(bodies)


def record_history(directory, arguments, history):
    options = {"shards": arguments.shards}
    if arguments.max_frame_rate:
        options["max-frame-rate"] = arguments.max_frame_rate
    with Cluster(directory / "source", arguments.base_port, arguments.nodes, options) as cluster:
        cluster.found_cluster()
        cluster.wait_until_ready()
        workload = Workload(cluster, history)
        workload.overwrite_keys(COLD_KEYS, [2000])
        clients = [workload.run_client] * arguments.clients
        clients += [workload.run_hot_client] * arguments.hot_clients
        clients += [workload.run_visibility_client] * 4 + [workload.run_archive_client] * 2
        clients += [workload.run_stalling_client] * 16
        clients += [lambda: run_staging_client(workload)] * 4
        clients += [lambda: run_lifetime_client(workload)] * 24
        faults = [FAULTS[name] for name in arguments.faults] or create_schedule(arguments.rounds)
        wait_for_clients = start_recording(workload, lambda run_client: run_client(), clients)
        try:
            inject_faults(cluster, workload, faults)
        finally:
            workload.stopped.set()
            wait_for_clients()
        transaction_ids = settle_transactions(workload)
        workload.read_all_keys()
        cluster.sample_event_counts()
        cluster.kill_nodes(*cluster.members)
    report_coverage(cluster)
    if not (cluster.directory / "backup").exists():  # Possible with --faults.
        return
    restored_port = arguments.base_port + PORT_COUNT
    with Cluster(directory / "restored", restored_port, 3, {"shards": 7}) as restored:
        restored.found_cluster()
        restored.wait_until_ready()
        restored.run_command("restore", cluster.directory / "backup")
        workload = Workload(restored, history)
        workload.read_all_keys(restored=True)

        def inspect_transaction(transaction_id):
            retry_request(lambda: workload.query_outcome(transaction_id, "inspect", restored=True))

        start_recording(workload, inspect_transaction, transaction_ids)()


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
    print(json.dumps({"min_seconds_beyond_lifetime": checker.lifetime_margins}))
    for promise, examples in checker.violations.items():
        print(f"VIOLATION {promise}: count={len(examples)} first={str(examples[0])[:2000]}")
    if not checker.violations:
        check_corruptions(history)
        print("No violation.")
    return not checker.violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7800, help="the first of 192 ports")
    parser.add_argument(
        "--nodes", type=int, default=3, choices=range(3, MAX_NODE_COUNT), metavar="N"
    )
    parser.add_argument("--max-frame-rate", type=int, help="the option of node start")
    parser.add_argument("--seed", type=int, default=1, help="fixes the order of the faults")
    parser.add_argument("--hot-clients", type=int, default=32, help="clients of one hot counter")
    parser.add_argument("--shards", type=int, default=60)
    parser.add_argument("--clients", type=int, default=32)
    parser.add_argument("--rounds", type=int, default=1, help="repetitions of each node fault")
    parser.add_argument(
        "--faults", nargs="+", default=[], choices=FAULTS, metavar="NAME", help="only these faults"
    )
    parser.add_argument("--history", type=Path, help="only check this recorded history.jsonl")
    arguments = parser.parse_args()
    gc.disable()  # The history is large and acyclic; collections would pause the clients.
    if arguments.history:
        with arguments.history.open() as lines:
            return report_history([json.loads(line) for line in lines])
    subprocess.run([CEDARTX, "--help"], stdout=subprocess.DEVNULL, check=True)  # Builds.
    random.seed(arguments.seed)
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
