"""Faults within the documented tolerance: at most one lost disk at a time."""

import contextlib
import json
import random
import shutil
import signal
import time


@contextlib.contextmanager
def record_interval(workload, kind):
    event = {"kind": kind, "start": time.monotonic()}
    yield event
    workload.history.append(event | {"end": time.monotonic()})


def kill_node(cluster, _workload, node):
    cluster.kill_nodes(node)
    time.sleep(2)
    cluster.start_nodes(node)


def pause_node(cluster, _workload, node):
    cluster.signal_nodes(signal.SIGSTOP, node)
    time.sleep(3)
    cluster.signal_nodes(signal.SIGCONT, node)


def wake_isolated_leader(cluster, workload, node):
    """The node resumes as a deposed leader, with queued requests and no word of its successor."""
    workload.stale_leader = node
    cluster.isolate_nodes(node)
    pause_node(cluster, workload, node)
    time.sleep(1.5)
    workload.stale_leader = None


def change_partitions(cluster, _workload, _node):
    links = [(a, b) for a in cluster.members for b in cluster.members if a != b]
    for _ in range(6):
        cluster.blocked_links = set(random.sample(links, random.randint(1, 3)))
        time.sleep(random.uniform(0.4, 1.5))


def isolate_all_nodes(cluster, workload, _node):
    cluster.isolate_nodes(*cluster.members)
    with record_interval(workload, "no_majority"):
        time.sleep(3)


def restart_all_nodes(cluster, _workload, _node):
    cluster.kill_nodes(*cluster.members)
    cluster.start_nodes(*cluster.members)


def wipe_disk(cluster, _workload, node):
    cluster.kill_nodes(node)
    cluster.replace_disk(node)
    cluster.start_nodes(node)


def roll_back_disk(cluster, workload, node):
    """Leaves only a rolled-back node and a lagging one, which must wait for the current disk."""
    lagging, current = random.sample([other for other in cluster.members if other != node], 2)
    copy = cluster.directory / "old-disk"
    cluster.kill_nodes(node)
    shutil.copytree(cluster.get_data_directory(node), copy)
    cluster.start_nodes(node)
    cluster.wait_until_ready()
    cluster.isolate_nodes(lagging)
    time.sleep(4)
    cluster.kill_nodes(node, current)
    cluster.replace_disk(node, copy)
    with record_interval(workload, "no_majority"):
        cluster.blocked_links = set()
        cluster.start_nodes(node)
        cluster.wait_until_ready([node], "/livez")
        time.sleep(4)
    cluster.start_nodes(current)


def take_backup(cluster, workload, node):
    with record_interval(workload, "backup") as event:
        cluster.kill_nodes(node)
        cluster.run_command("backup", cluster.directory / "backup")
        manifest = json.loads((cluster.directory / "backup" / "manifest.json").read_text())
        event["reply"] = {"snapshot": manifest["snapshot"]}
    cluster.start_nodes(node)


def replace_node(cluster, workload, node):
    cluster.start_nodes(3)
    cluster.members = [*cluster.members, 3]
    cluster.wait_until_ready()
    cluster.run_command("node", "decommission", "--node", node, "--timeout", "0s")
    change_partitions(cluster, workload, node)
    cluster.blocked_links = set()
    cluster.processes[node].wait(timeout=180)
    cluster.members = [member for member in cluster.members if member != node]


REPEATED_FAULTS = [
    kill_node,
    pause_node,
    wake_isolated_leader,
    change_partitions,
    isolate_all_nodes,
    restart_all_nodes,
    wipe_disk,
    roll_back_disk,
]


def inject_faults(cluster, workload, round_count):
    faults = [*REPEATED_FAULTS * round_count, take_backup, replace_node]
    random.shuffle(faults)
    for fault in faults:
        time.sleep(2)
        node = random.choice(cluster.members)
        print(f"{fault.__name__} node={node} event_count={len(workload.history)}", flush=True)
        with record_interval(workload, fault.__name__):
            fault(cluster, workload, node)
            cluster.blocked_links = set()
            cluster.wait_until_ready()
    time.sleep(2)
