"""Node processes on loopback, with a proxy in front of each peer port."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

CEDARTX = str(Path(__file__).resolve().parents[2] / "bin" / "cedartx")
HOST = "127.0.0.1"
MAX_NODE_COUNT = 4
PORT_COUNT = 3 * MAX_NODE_COUNT
SOURCE_NODE_ID_FIELD = 3  # Of Hello in peer.proto.


def start_thread(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def send_request(port, method, path, body=None, timeout_seconds=3.0):
    """Returns the HTTP code and the JSON reply. Code 0 means that no reply arrived."""
    connection = http.client.HTTPConnection(HOST, port, timeout=timeout_seconds)
    try:
        connection.request(method, path, None if body is None else json.dumps(body).encode())
        response = connection.getresponse()
        content = response.read()
        return response.status, json.loads(content) if content.startswith(b"{") else {}
    except (OSError, http.client.HTTPException):
        return 0, {}
    finally:
        connection.close()


def parse_source_node_id(hello):
    """Returns the sender of a Hello. Its tags and lengths up to that field take one byte each."""
    offset = 0
    while offset + 1 < len(hello) and hello[offset] >> 3 <= SOURCE_NODE_ID_FIELD:
        tag, value = hello[offset : offset + 2]
        if tag >> 3 == SOURCE_NODE_ID_FIELD:
            return value
        offset += 2 + (value if tag & 7 == 2 else 0)
    return 0


class Cluster:
    """Node i serves clients on base_port + i. Its proxy and its peer port follow in blocks."""

    def __init__(self, directory, base_port, shard_count):
        self.directory = directory
        self.base_port = base_port
        self.shard_count = shard_count
        self.members = [0, 1, 2]
        self.processes = {}
        self.blocked_links = set()  # (source, target). Their data is delayed until the heal.
        directory.mkdir(parents=True)
        for node in range(MAX_NODE_COUNT):
            listener = socket.create_server((HOST, base_port + MAX_NODE_COUNT + node))
            start_thread(self.accept_connections, listener, node)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill_nodes(*self.processes)

    def get_address(self, block, node):
        return f"{HOST}:{self.base_port + block * MAX_NODE_COUNT + node}"

    def get_data_directory(self, node):
        return self.directory / f"node-{node}"

    def accept_connections(self, listener, node):
        while True:
            start_thread(self.relay_connection, listener.accept()[0], node)

    def relay_connection(self, source, node):
        peer_port = self.base_port + 2 * MAX_NODE_COUNT + node
        with (
            contextlib.suppress(OSError),
            source,
            socket.create_connection((HOST, peer_port)) as target,
        ):
            header = source.recv(4, socket.MSG_WAITALL)
            hello = source.recv(int.from_bytes(header, "big"), socket.MSG_WAITALL)
            source_node = parse_source_node_id(hello)
            start_thread(self.relay_bytes, target, source, (node, source_node), b"")
            self.relay_bytes(source, target, (source_node, node), header + hello)

    def relay_bytes(self, source, target, link, data):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := data or source.recv(1 << 18):
                while link in self.blocked_links:
                    time.sleep(0.02)
                target.sendall(data)
                data = b""
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)

    def start_nodes(self, *nodes):
        founders = ",".join(self.get_address(1, founder) for founder in range(3))
        for node in nodes:
            options = {
                "data-directory": self.get_data_directory(node),
                "client-address": self.get_address(0, node),
                "peer-address": self.get_address(1, node),
                "peer-bind-address": self.get_address(2, node),
                "peers" if node < 3 else "join": founders,
                "machine-id": f"machine-{node}",
                "shards": self.shard_count,
                "loops": 2,
                "store-memory-mib": 128,
            }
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
        self.blocked_links = links | {(target, source) for source, target in links}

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
