"""Three node processes on disjoint cores of this machine."""

import os
import subprocess
import time
import urllib.request
from pathlib import Path

NODE_COUNT = 3
MEMORY_MIB_PER_CORE = 4096
PEER_PORT_OFFSET = 64
START_TIMEOUT_SECONDS = 120
USAGE_EXIT_CODE = 2


def pin_command(cpus: list[int], *command: str | Path) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]


class Node:
    """Runs with the defaults of a machine that has only its cores, and 4 GiB for each."""

    def __init__(
        self, node_id: int, cpus: list[int], base_port: int, directory: Path, data_root: Path
    ) -> None:
        self.node_id = node_id
        self.cpus = cpus
        self.client_address = f"127.0.0.1:{base_port + node_id}"
        self.peer_address = f"127.0.0.1:{base_port + PEER_PORT_OFFSET + node_id}"
        self.log_file = directory / f"node-{node_id}.log"
        self.jvm_log_file = directory / f"node-{node_id}-jvm.log"
        self.pid_file = directory / f"node-{node_id}.pid"
        self.data_directory = data_root / f"node-{node_id}"
        self.process: subprocess.Popen[bytes]

    def request_founding(self, cedartx: Path) -> None:
        command = [str(cedartx), "node", "init", f"--data-directory={self.data_directory}"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        # A build without this command founds a cluster by itself.
        if result.returncode not in (0, USAGE_EXIT_CODE):
            raise SystemExit(f"node init failed: {result.stderr}")

    def start_process(
        self, cedartx: Path, peers: list["Node"], jvm_options: list[str], node_options: list[str]
    ) -> None:
        memory_mib = MEMORY_MIB_PER_CORE * len(self.cpus)
        all_jvm_options = [
            f"-XX:MaxRAM={memory_mib}m",
            f"-Xlog:async -Xlog:gc,safepoint:file={self.jvm_log_file}:timemillis:filecount=0",
            *jvm_options,
        ]
        options = [
            f"--data-directory={self.data_directory}",
            f"--client-address={self.client_address}",
            f"--peer-address={self.peer_address}",
            f"--peers={','.join(peer.peer_address for peer in peers)}",
            f"--machine-id=machine-{self.node_id}",
            f"--store-memory-mib={memory_mib // 4}",
        ]
        with self.log_file.open("wb") as log:
            self.process = subprocess.Popen(
                pin_command(self.cpus, cedartx, "node", "start", *options, *node_options),
                env=os.environ | {"CEDARTX_JAVA_OPTIONS": " ".join(all_jvm_options)},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        self.pid_file.write_text(f"{self.process.pid}\n")

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def check_running(self) -> None:
        if self.process.poll() is not None:
            raise SystemExit(
                f"node {self.node_id} exited with code {self.process.returncode}:\n"
                + self.log_file.read_text()[-2000:]
            )

    def fetch_page(self, path: str) -> str:
        with urllib.request.urlopen(f"http://{self.client_address}{path}", timeout=20) as response:
            return str(response.read(), "utf-8")

    def wait_for_page(self, path: str) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while time.monotonic() < deadline:
            self.check_running()
            try:
                self.fetch_page(path)
                return
            except OSError:
                time.sleep(0.2)
        raise SystemExit(f"node {self.node_id} did not serve {path} in {START_TIMEOUT_SECONDS} s")
