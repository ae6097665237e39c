"""Takes the blob files of one node after another. Only repairs in between keep a copy."""

import contextlib
import os
import random
import signal
import time

from cluster import wait_until
from workload import COLD_KEYS


def damage_blob_files(cluster, node, damage_file):
    paths = list(cluster.get_data_directory(node).rglob("*.values"))
    if not paths:
        raise RuntimeError(f"node={node} has no blob file")
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            damage_file(path)
    print(f"  node={node} file_count={len(paths)} time={time.strftime('%T')}", flush=True)


def truncate_file(path):
    os.truncate(path, random.randint(0, path.stat().st_size // 2))


def wait_for_repair(cluster):
    """Waits as an operator would, until status shows every replica as healthy."""

    def is_repaired():
        return all(
            set(group["healthy_node_ids"]) == set(group["node_ids"])
            and not group["damaged_node_ids"]
            for group in cluster.get_groups()
        )

    cluster.wait_until_ready()
    wait_until(is_repaired, "the repair of all replicas")


def wait_for_blob_files(cluster, node):
    directory = cluster.get_data_directory(node)
    wait_until(lambda: any(directory.rglob("*.values")), f"a blob file on node={node}")


def damage_stopped_nodes(cluster, workload, damage_file):
    for node in cluster.members:
        wait_for_blob_files(cluster, node)
        cluster.stop_node(node, random.choice([signal.SIGTERM, signal.SIGKILL]))
        damage_blob_files(cluster, node, damage_file)
        cluster.start_nodes(node)
        wait_for_repair(cluster)
    workload.read_with_retry(COLD_KEYS)


def delete_blob_files(cluster, workload, _node):
    damage_stopped_nodes(cluster, workload, os.unlink)


def truncate_blob_files(cluster, workload, _node):
    damage_stopped_nodes(cluster, workload, truncate_file)


def unlink_open_blob_files(cluster, workload, _node):
    """Deletes the files under running nodes, lets them scrub, and then restarts each in turn."""
    for node in cluster.members:
        wait_for_blob_files(cluster, node)
        damage_blob_files(cluster, node, os.unlink)
        # Each of the two loops finishes its running pass, and then a whole one.
        expected_count = cluster.get_event_counts(node)["scrub_pass_finished"] + 4
        wait_until(
            lambda n=node, c=expected_count: (
                cluster.get_event_counts(n)["scrub_pass_finished"] >= c
            ),
            f"scrub_pass_finished={expected_count} on node={node}",
        )
        wait_for_repair(cluster)
    for node in cluster.members:
        cluster.stop_node(node, signal.SIGTERM)
        cluster.start_nodes(node)
        wait_for_repair(cluster)
    workload.read_with_retry(COLD_KEYS)
