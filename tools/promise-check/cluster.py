"""Node processes on loopback, with a proxy in front of each peer port."""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from pathlib import Path

from concurrency import FORK
from proxy import Proxies

CEDARTX = str(Path(__file__).resolve().parents[2] / "bin" / "cedartx")
HOST = "127.0.0.1"
MAX_NODE_COUNT = 32
PORT_COUNT = 3 * MAX_NODE_COUNT
EVENT_PATTERN = re.compile(r'^cedartx_events_total{event="(\w+)"} (\S+)', re.MULTILINE)


def send_request(port, method, path, body=None, timeout_seconds=3.0):
    """Returns the HTTP code and the reply as a dict. Code 0 means that no reply arrived."""
    connection = http.client.HTTPConnection(HOST, port, timeout=timeout_seconds)
    try:
        connection.request(method, path, None if body is None else json.dumps(body).encode())
        response = connection.getresponse()
        content = response.read()
        return response.status, json.loads(content) if content.startswith(b"{") else {
            "text": content.decode()
        }
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        connection.close()


class Cluster:
    """Node i serves clients on base_port + i. Its proxy and its peer port follow in blocks."""

    def __init__(self, directory, base_port, node_count, node_options):
        self.directory = directory
        self.base_port = base_port
        self.founders = range(node_count)
        self.node_options = node_options
        self.processes = {}
        self.event_counts = Counter()  # By node and event: the highest sample.
        # The client processes read these two.
        self.member_flags = FORK.RawArray("b", [1] * node_count + [0])
        self.preferred_node = FORK.RawValue("i", -1)  # Unless -1, it gets half of all requests.
        self.proxies = Proxies()
        directory.mkdir(parents=True)
        for node in range(node_count + 1):
            port = base_port + MAX_NODE_COUNT + node
            self.proxies.start_proxy(node, (HOST, port), (HOST, port + MAX_NODE_COUNT))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_nodes(*self.processes)
        self.proxies.stop_proxies()

    @property
    def members(self):
        return [node for node, is_member in enumerate(self.member_flags) if is_member]

    def get_address(self, block, node):
        return f"{HOST}:{self.base_port + block * MAX_NODE_COUNT + node}"

    def get_data_directory(self, node):
        return self.directory / f"node-{node}"

    def get_oracle_nodes(self):
        _, cluster_map = send_request(self.base_port + self.members[0], "GET", "/v1/cluster")
        return cluster_map["metadata"]["node_ids"]

    def sample_event_counts(self):
        for node in self.members:
            text = send_request(self.base_port + node, "GET", "/metrics")[1].get("text", "")
            samples = EVENT_PATTERN.findall(text)
            self.event_counts |= {(node, name): int(float(count)) for name, count in samples}

    def found_cluster(self):
        command = [CEDARTX, "node", "init", f"--data-directory={self.get_data_directory(0)}"]
        subprocess.check_output(command)
        self.start_nodes(*self.members)

    def start_nodes(self, *nodes):
        founders = ",".join(self.get_address(1, founder) for founder in self.founders)
        for node in nodes:
            options = {
                "data-directory": self.get_data_directory(node),
                "client-address": self.get_address(0, node),
                "peer-address": self.get_address(1, node),
                "peer-bind-address": self.get_address(2, node),
                "peers" if node in self.founders else "join": founders,
                "machine-id": f"machine-{node}",
                "loops": 2,
                "store-memory-mib": 128,
            } | self.node_options
            with open(self.directory / f"node-{node}.log", "ab") as log:
                self.processes[node] = subprocess.Popen(
                    [CEDARTX, "node", "start", *(f"--{k}={v}" for k, v in options.items())],
                    stdout=log,
                    stderr=log,
                    env=os.environ | {"CEDARTX_JAVA_OPTIONS": "-Xmx1g -XX:ActiveProcessorCount=3"},
                )

    def signal_nodes(self, signal_number, *nodes):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def kill_nodes(self, *nodes):
        self.signal_nodes(signal.SIGKILL, *nodes)
        for node in nodes:
            self.processes[node].wait()

    def replace_disk(self, node, replacement=None):
        shutil.rmtree(self.get_data_directory(node))
        if replacement:
            replacement.rename(self.get_data_directory(node))

    def isolate_nodes(self, *nodes):
        links = {(node, other) for node in nodes for other in self.members}
        self.proxies.block_links(links | {(target, source) for source, target in links})

    def wait_until_ready(self, nodes=None, path="/readyz", timeout_seconds=120):
        deadline = time.monotonic() + timeout_seconds
        for node in nodes or self.members:
            while send_request(self.base_port + node, "GET", path)[0] != 200:
                exit_code = self.processes[node].poll()
                if exit_code is not None or time.monotonic() > deadline:
                    raise RuntimeError(f"node={node} is not ready: exit_code={exit_code}")
                time.sleep(0.2)

    def run_command(self, *arguments):
        endpoints = ",".join(self.get_address(0, node) for node in self.members)
        command = [CEDARTX, *map(str, arguments), "--endpoints", endpoints]
        result = subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)
        if result.returncode != 0:
            raise RuntimeError(f"command={arguments} failed: {result.stderr}")
