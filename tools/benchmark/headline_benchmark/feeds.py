"""Measures one load without a feed, with consumers, with a backup, and again without a feed.

With --standby, the only phase has a backup and a standby, and ends with a kill and a promotion.
Consumers, the backup and the standby share the generator's cores. With the defaults, the load
lasts over six minutes, and its verification follows.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from .__main__ import CHECKOUT, MARGIN_SECONDS, Benchmark, create_parser, parse_arguments
from .cluster import NODE_COUNT, Node, pin_command
from .phase import Phase, measure_phase

CEDARTX = CHECKOUT / "bin/cedartx"
ORIGIN_UNIX_SECONDS = 1_735_689_600
TIMESTAMP_UNITS_PER_SECOND = 4096 * 1_000_000
CONSUMER_COUNT = 4
STANDBY_PORT_OFFSET = 200
SAMPLE_LINE_INTERVAL = 100
SAMPLES_PER_FILE = 100


def convert_timestamp(timestamp: str) -> float:
    return ORIGIN_UNIX_SECONDS + int(timestamp) / TIMESTAMP_UNITS_PER_SECOND


class FeedBenchmark(Benchmark):
    def __init__(self, arguments: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        super().__init__(arguments, directory, cleanup)
        self.data_root = self.nodes[0].data_directory.parent
        self.archive = self.data_root / "archive"
        self.phases: list[Phase] = []
        # The time of a commit, and the time at which a consumer or the archive had it.
        self.deliveries: list[tuple[float, float]] = []

    def run_cedartx(self, *options: str | Path) -> Any:
        command = pin_command(self.generator_cpus, CEDARTX, *options, "--json")
        return json.loads(subprocess.check_output(command))

    def start_cedartx(self, *options: str | Path) -> subprocess.Popen[bytes]:
        command = pin_command(self.generator_cpus, CEDARTX, *options)
        process = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def add_phase(self, name: str, generator_process_id: int, delay_seconds: int) -> None:
        start_time = int(time.time()) + delay_seconds
        end_time = start_time + self.arguments.phase_seconds
        self.phases.append(
            measure_phase(name, self.nodes, generator_process_id, start_time, end_time)
        )

    def sample_consumer(self, consumer: subprocess.Popen[bytes]) -> None:
        script = f"1~{SAMPLE_LINE_INTERVAL}p"
        command = pin_command(self.generator_cpus, "stdbuf", "-oL", "sed", "-n", script)
        with subprocess.Popen(command, stdin=consumer.stdout, stdout=subprocess.PIPE) as sampler:
            for line in sampler.stdout or []:
                if line.endswith(b"}\n"):
                    commit_time = convert_timestamp(json.loads(line)["commit_timestamp"])
                    self.deliveries.append((commit_time, time.time()))

    def sample_archive(self) -> None:
        """The load is even, so the commits of a file are spread evenly over its interval."""
        for file in self.archive.glob("changes/*.changes"):
            start, end = map(convert_timestamp, file.stem.split("-"))
            # The rename that publishes a file follows its sync, and sets this time.
            publication_time = file.stat().st_ctime
            count = round((end - start) * SAMPLES_PER_FILE)
            self.deliveries += [
                (start + index / SAMPLES_PER_FILE, publication_time) for index in range(count)
            ]

    def measure_feeds(self, generator_process_id: int) -> None:
        endpoints, delay_seconds = self.endpoints_option, self.arguments.warm_up_seconds
        self.add_phase("no_feed", generator_process_id, delay_seconds)
        self.run_cedartx("feed", "create", "search", f"--parts={CONSUMER_COUNT}", endpoints)
        options = ["feed", "read", "search", "--follow", "--acknowledge", endpoints]
        consumers = [self.start_cedartx(*options, f"--part={n}") for n in range(CONSUMER_COUNT)]
        for consumer in consumers:
            threading.Thread(target=self.sample_consumer, args=[consumer], daemon=True).start()
        self.add_phase("consumers", generator_process_id, delay_seconds)
        self.delete_feeds(consumers)
        backup = self.start_cedartx("backup", self.archive, "--continuous", endpoints)
        self.add_phase("backup", generator_process_id, delay_seconds // 2)
        self.delete_feeds([backup])
        self.sample_archive()
        self.add_phase("no_feed_again", generator_process_id, delay_seconds)

    def delete_feeds(self, consumers: list[subprocess.Popen[bytes]]) -> None:
        time.sleep(5)  # Lets them receive the last commits of the phase.
        for consumer in consumers:
            consumer.kill()
        for feed in self.run_cedartx("feed", "list", self.endpoints_option)["feeds"]:
            self.run_cedartx("feed", "delete", feed["name"], self.endpoints_option)

    def start_standby(self) -> str:
        """Returns its --endpoints option."""
        directory = self.data_root / "standby"
        directory.mkdir()
        port = self.arguments.base_port + STANDBY_PORT_OFFSET
        cpus = self.generator_cpus[-self.arguments.cores :]
        nodes = [Node(index, cpus, port, directory, directory) for index in range(NODE_COUNT)]
        nodes[0].request_founding(CEDARTX)
        for node in nodes:
            node.start_process(
                CEDARTX, nodes, self.arguments.jvm_option, self.arguments.node_option
            )
            self.cleanup.callback(node.kill_process)
        self.start_cedartx("backup", self.archive, "--continuous", self.endpoints_option)
        for node in nodes:
            node.wait_for_page("/readyz")
        endpoints = "--endpoints=" + ",".join(node.client_address for node in nodes)
        while not (self.archive / "archive.json").exists():
            time.sleep(0.1)
        self.start_cedartx("standby", "follow", self.archive, endpoints)
        return endpoints

    def measure_promotion(self, generator: subprocess.Popen[bytes], endpoints: str) -> None:
        self.add_phase("standby", generator.pid, self.arguments.warm_up_seconds)
        time.sleep(5)  # Lets the backup copy the last commits of the phase.
        kill_time = time.time()
        for process in [*(node.process for node in self.nodes), generator]:
            process.kill()
        timestamp = self.run_cedartx("standby", "promote", self.archive, endpoints)["timestamp"]
        self.run_cedartx("add", "probe", "--delta=1", endpoints)
        self.sample_archive()
        print(
            f"promotion: first_commit_s={time.time() - kill_time:.1f}"
            f" lost_s={kill_time - convert_timestamp(timestamp):.1f}"
        )

    def print_phases(self) -> None:
        time.sleep(MARGIN_SECONDS)
        for phase in self.phases:
            self.print_phase(phase)
        sys.stdout.flush()

    def print_phase(self, phase: Phase) -> None:
        window = f"--window={phase.name}={phase.start_time}-{phase.end_time}"
        report = self.run_command("report", self.timeline_file, window)["windows"][0]
        save_count = max(1, report["saves_per_second"] * self.arguments.phase_seconds)
        fields = {name: report[name] for name in ["saves_per_second", "commit_p99_ms"]}
        fields |= {
            name: phase.increments[name] / save_count for name in ["cpu_us", "dirtied_bytes"]
        }
        samples = [pair for pair in self.deliveries if pair[0] <= phase.end_time]
        lags = sorted(end - start for start, end in samples if start >= phase.start_time)
        if lags:
            fields["lag_p50_s"] = lags[len(lags) // 2]
            fields["lag_p99_s"] = lags[len(lags) * 99 // 100]
            fields["undelivered_s"] = phase.end_time - max(start for start, _ in samples)
        print(f"{phase.name}:", *(f"{name}={float(value):.2f}" for name, value in fields.items()))


def main() -> None:
    parser = create_parser("tools/benchmark/feeds", __doc__)
    parser.add_argument("--standby", action="store_true", help="measure a standby instead")
    # The load must outlast all phases, and is ended by the stop file or a kill.
    parser.set_defaults(users=200_000, phase_seconds=30, warm_up_seconds=70, phases=100)
    arguments = parse_arguments(parser)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        stop_file = directory / "stop"
        arguments.generator_option.append(f"--stop-file={stop_file}")
        benchmark = FeedBenchmark(arguments, directory, cleanup)
        benchmark.start_cluster()
        if arguments.standby:
            endpoints = benchmark.start_standby()
            benchmark.measure_promotion(benchmark.start_generator(), endpoints)
            benchmark.print_phases()
        else:
            generator = benchmark.start_generator()
            benchmark.measure_feeds(generator.pid)
            stop_file.touch()
            benchmark.print_phases()  # The verification takes minutes.
            result = json.loads(generator.communicate()[0])
            print(f"whole_run: verified={result['verified']} failed_saves={result['failed_saves']}")


if __name__ == "__main__":
    main()
