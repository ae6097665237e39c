"""A TCP proxy in front of a peer port, which delays the data of blocked links until the heal."""

import contextlib
import socket
import time

from concurrency import FORK, start_process, start_thread

SOURCE_NODE_ID_FIELD = 3  # Of Hello in node.proto.
NODE_ID_COUNT = 256


def parse_source_node_id(hello):
    """Returns the sender of a Hello. Its tags and lengths up to that field take one byte each."""
    offset = 0
    while offset + 1 < len(hello) and hello[offset] >> 3 <= SOURCE_NODE_ID_FIELD:
        tag, value = hello[offset : offset + 2]
        if tag >> 3 == SOURCE_NODE_ID_FIELD:
            return value
        offset += 2 + (value if tag & 7 == 2 else 0)
    return 0


class Proxies:
    def __init__(self):
        self.blocked_flags = FORK.RawArray("b", NODE_ID_COUNT**2)
        self.processes = []

    def block_links(self, links):
        """Blocks exactly links, each a pair of source and target node."""
        flags = bytearray(len(self.blocked_flags))
        for source, target in links:
            flags[source * NODE_ID_COUNT + target] = 1
        memoryview(self.blocked_flags).cast("B")[:] = flags

    def start_proxy(self, node, listen_address, peer_address):
        with socket.create_server(listen_address) as listener:
            process = start_process(self.accept_connections, listener, node, peer_address)
            self.processes.append(process)

    def stop_proxies(self):
        for process in self.processes:
            process.kill()

    def accept_connections(self, listener, node, peer_address):
        while True:
            start_thread(self.relay_connection, listener.accept()[0], node, peer_address)

    def relay_connection(self, source, node, peer_address):
        with contextlib.suppress(OSError), source, socket.create_connection(peer_address) as target:
            header = source.recv(4, socket.MSG_WAITALL)
            hello = source.recv(int.from_bytes(header, "big"), socket.MSG_WAITALL)
            source_node = parse_source_node_id(hello)
            start_thread(self.relay_bytes, target, source, (node, source_node), b"")
            self.relay_bytes(source, target, (source_node, node), header + hello)

    def relay_bytes(self, source, target, link, data):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := data or source.recv(1 << 16):
                while self.blocked_flags[link[0] * NODE_ID_COUNT + link[1]]:
                    time.sleep(0.02)
                target.sendall(data)
                data = b""
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
