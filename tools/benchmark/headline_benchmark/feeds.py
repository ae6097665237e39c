"""Measures one load without a feed, with consumers, with a backup, and again without a feed.

The backup has two phases: from its start, with its first full backup, and after that one.
With --standby, the only phase has a backup and a standby, and ends with a kill and a promotion.
Consumers, the backup and the standby share the generator's cores. With the defaults, the load
lasts about eight minutes, and its verification follows.
"""

import argparse
import json
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from .__main__ import (
    CHECKOUT,
    MARGIN_SECONDS,
    Benchmark,
    create_directory,
    create_parser,
    parse_arguments,
)
from .cluster import NODE_COUNT, Node, pin_command
from .counters import EVENT_PREFIX, THREAD_PREFIX
from .output import format_lines
from .phase import Phase, measure_phase, summarize_phase

CEDARTX = CHECKOUT / "bin/cedartx"
ORIGIN_UNIX_SECONDS = 1_735_689_600
TIMESTAMP_UNITS_PER_SECOND = 4096 * 1_000_000
FULL_BACKUP_TIMEOUT_SECONDS = 45
STANDBY_PORT_OFFSET = 200
SAMPLE_LINE_INTERVAL = 100
RESULT_FIELDS = ["saves_per_second", "failed_saves", "commit_p50_ms", "commit_p99_ms"]
COST_FIELDS = ["cpu_us", "dirtied_bytes"]
# Each phase ends with the microseconds per save of the busiest ones.
THREAD_POOL_COUNT = 8
SAMPLES_PER_SECOND = 100
MAX_CLOCK_STEP_SECONDS = 1


def convert_timestamp(timestamp: str) -> float:
    return ORIGIN_UNIX_SECONDS + int(timestamp) / TIMESTAMP_UNITS_PER_SECOND


def read_clock_offset() -> float:
    return time.time() - time.monotonic()


def read_available_gib() -> float:
    return int(re.findall(r"MemAvailable:\s+(\d+)", Path("/proc/meminfo").read_text())[0]) / 2**20


class FeedBenchmark(Benchmark):
    def __init__(self, arguments: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        super().__init__(arguments, directory, cleanup)
        self.data_root = self.nodes[0].data_directory.parent
        self.archive = self.data_root / "archive"
        self.phases: list[Phase] = []
        self.generator_clock_offset = read_clock_offset()
        # For each phase, how far the wall clock had stepped at its start and at its end.
        self.clock_steps: list[tuple[float, float]] = []
        self.min_available_gib = read_available_gib()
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

    def start_generator(self) -> subprocess.Popen[bytes]:
        self.generator_clock_offset = read_clock_offset()
        return super().start_generator()

    def read_clock_step(self) -> float:
        """The generator's timeline continues from its start on the monotonic clock."""
        return read_clock_offset() - self.generator_clock_offset

    def add_phase(self, name: str, generator_process_id: int, delay_seconds: int) -> None:
        start_step = self.read_clock_step()
        start_time = int(time.time()) + delay_seconds
        end_time = start_time + self.arguments.phase_seconds
        self.phases.append(
            measure_phase(name, self.nodes, generator_process_id, start_time, end_time)
        )
        self.clock_steps.append((start_step, self.read_clock_step()))
        self.min_available_gib = min(self.min_available_gib, read_available_gib())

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
            count = round((end - start) * SAMPLES_PER_SECOND)
            self.deliveries += [
                (start + index / SAMPLES_PER_SECOND, publication_time) for index in range(count)
            ]

    def measure_feeds(self, generator_process_id: int) -> None:
        endpoints, delay_seconds = self.endpoints_option, self.arguments.settle_seconds
        self.add_phase("no_feed", generator_process_id, self.arguments.warm_up_seconds)
        part_count = self.arguments.parts
        self.run_cedartx("feed", "create", "search", f"--parts={part_count}", endpoints)
        options = ["feed", "read", "search", "--follow", "--acknowledge", endpoints]
        consumers = [self.start_cedartx(*options, f"--part={n}") for n in range(part_count)]
        for consumer in consumers:
            threading.Thread(target=self.sample_consumer, args=[consumer], daemon=True).start()
        self.add_phase("consumers", generator_process_id, delay_seconds)
        self.delete_feeds(consumers)
        backup = self.start_cedartx("backup", self.archive, "--continuous", endpoints)
        self.add_phase("first_full_backup", generator_process_id, 1)
        deadline = time.monotonic() + FULL_BACKUP_TIMEOUT_SECONDS
        while not any(self.archive.glob("full/*.complete")) and time.monotonic() < deadline:
            time.sleep(0.2)
        self.add_phase("backup", generator_process_id, delay_seconds)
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
        cpus = self.generator_cpus[-NODE_COUNT * self.arguments.standby_cores :]
        nodes = [
            Node(index, cpus[index::NODE_COUNT], port, directory, directory)
            for index in range(NODE_COUNT)
        ]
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
        print(
            f"machine: clock_step_s={self.read_clock_step():.1f}"
            f" available_gib={self.min_available_gib:.0f}"
        )
        for phase, (start_step, end_step) in zip(self.phases, self.clock_steps, strict=True):
            if abs(end_step - start_step) > MAX_CLOCK_STEP_SECONDS:
                print(
                    f"{phase.name}: void, the wall clock stepped by {end_step - start_step:.1f} s"
                )
            else:
                self.print_phase(phase, round(start_step))
        sys.stdout.flush()

    def print_phase(self, phase: Phase, step_seconds: int) -> None:
        start_time, end_time = phase.start_time - step_seconds, phase.end_time - step_seconds
        window = f"--window={phase.name}={start_time}-{end_time}"
        report, *seconds = self.run_command("report", self.timeline_file, "--seconds", window)[
            "windows"
        ]
        if self.arguments.details:
            print(format_lines(summarize_phase(phase, report, seconds)))
        save_count = max(1, report["saves_per_second"] * self.arguments.phase_seconds)
        fields = {name: report[name] for name in RESULT_FIELDS}
        fields["delayed_pages"] = phase.increments[EVENT_PREFIX + "bulk_read_delayed"]
        fields["store_reads"] = phase.increments[EVENT_PREFIX + "feed_store_read"]
        fields |= {name: phase.increments[name] / save_count for name in COST_FIELDS}
        samples = [pair for pair in self.deliveries if pair[0] <= phase.end_time]
        lags = sorted(end - start for start, end in samples if start >= phase.start_time)
        if lags:
            fields["lag_p50_s"] = lags[len(lags) // 2]
            fields["lag_p99_s"] = lags[len(lags) * 99 // 100]
            fields["undelivered_s"] = phase.end_time - max(start for start, _ in samples)
        pool_micros = Counter(
            {
                name.removeprefix(THREAD_PREFIX): micros
                for name, micros in phase.increments.items()
                if name.startswith(THREAD_PREFIX)
            }
        )
        print(
            f"{phase.name}:",
            *(f"{name}={round(float(value), 2):g}" for name, value in fields.items()),
            *(
                f"{name.replace(' ', '_')[:12]}={micros / save_count:.0f}"
                for name, micros in pool_micros.most_common(THREAD_POOL_COUNT)
            ),
        )


def main() -> None:
    parser = create_parser("tools/benchmark/feeds", __doc__)
    add = parser.add_argument
    add("--parts", type=int, default=1, help="of the feed, with one consumer each")
    add("--standby", action="store_true", help="measure a standby instead")
    add("--standby-cores", type=int, default=3, help="of the generator's, for each standby node")
    add("--settle-seconds", type=int, default=70, help="before each later phase")
    add("--no-verification", action="store_true", help="omit it, since it takes minutes")
    # The load must outlast all phases, and is ended by the stop file or a kill.
    parser.set_defaults(users=200_000, phase_seconds=30, warm_up_seconds=70, phases=100)
    arguments = parse_arguments(parser)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as cleanup:
        directory = create_directory(arguments, cleanup)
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
            benchmark.print_phases()
            if arguments.no_verification:
                return
            stop_file.touch()
            result = json.loads(generator.communicate()[0])
            print(f"whole_run: verified={result['verified']} failed_saves={result['failed_saves']}")


if __name__ == "__main__":
    main()
