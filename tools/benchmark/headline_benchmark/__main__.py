"""Preloads three pinned nodes, measures them under load, kills one, measures again and verifies.

Exits with 1 if verification fails, and with 3 if the generator's own lag voids a phase.
"""

import argparse
import json
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from .cluster import NODE_COUNT, Node, pin_command
from .output import format_lines, select_summary
from .phase import Phase, measure_phase, sleep_until, summarize_phase

CHECKOUT = Path(__file__).resolve().parents[3]
FAILOVER_SECONDS = 5
# Between the phases, for sampling the counters and finding the viral counter's node.
LOOKUP_SECONDS = 4
# The timeline covers only whole seconds.
MARGIN_SECONDS = 3
VOID_EXIT_CODE = 3
RAM_DISK_DIRECTORY = "/dev/shm"
# A growing heap, or a counters file on the nodes' busy disk, would stall the generator.
GENERATOR_JVM_OPTIONS = "-Xms12g -Xmx12g -XX:+PerfDisableSharedMem"


def create_parser(program: str, description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog=program,
        description=description,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--cores", type=int, default=6, help="cores per node; the generator gets the others")
    add("--rate", type=int, default=40_000, help="saves per second")
    add("--concurrency", type=int, help="instead of --rate, a closed loop of this many clients")
    add("--profile", default="cedarleaf", help="the workload profile")
    add("--users", type=int, default=2_000_000, help="preloaded notes")
    add("--warm-up-seconds", type=int, default=80, help="load before the first phase")
    add("--phase-seconds", type=int, default=60, help="the length of each measured phase")
    add("--phases", type=int, default=1, help="consecutive phases with all nodes up")
    add("--no-kill", action="store_true", help="omit the failover and the phase after it")
    add("--ram-disk", action="store_true", help=f"keep the nodes' data in {RAM_DISK_DIRECTORY}")
    add("--generator-threads", type=int, default=4, help="sending threads, each with its client")
    add("--server-checkout", type=Path, default=CHECKOUT, help="the checkout that runs the nodes")
    add("--base-port", type=int, default=7400, help="the client port of node 0")
    add("--output-directory", type=Path, help="a new directory that keeps the logs and results")
    add("--details", action="store_true", help="print every figure before the summary")
    for target in ["jvm", "node", "generator"]:
        add(f"--{target}-option", action="append", default=[], help="repeatable")
    return parser


def parse_arguments(parser: argparse.ArgumentParser) -> argparse.Namespace:
    arguments = parser.parse_args()
    arguments.cpus = sorted(os.sched_getaffinity(0))
    if not 0 < NODE_COUNT * arguments.cores < len(arguments.cpus):
        parser.error(
            f"--cores is {arguments.cores}; {NODE_COUNT} nodes and the generator must fit"
            f" the {len(arguments.cpus)} available cores"
        )
    return arguments


def create_directory(arguments: argparse.Namespace, cleanup: ExitStack) -> Path:
    if not arguments.output_directory:
        return Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    directory: Path = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    return directory


class Benchmark:
    def __init__(self, arguments: argparse.Namespace, directory: Path, cleanup: ExitStack) -> None:
        self.arguments = arguments
        self.directory = directory
        self.cleanup = cleanup
        self.timeline_file = directory / "timeline"
        cpus, cores = arguments.cpus, arguments.cores
        self.generator_cpus = cpus[NODE_COUNT * cores :]
        data_root = cleanup.enter_context(
            tempfile.TemporaryDirectory(
                prefix="data-", dir=RAM_DISK_DIRECTORY if arguments.ram_disk else directory
            )
        )
        self.nodes = [
            Node(
                index,
                cpus[index * cores : (index + 1) * cores],
                arguments.base_port,
                directory,
                Path(data_root),
            )
            for index in range(NODE_COUNT)
        ]
        self.endpoints_option = "--endpoints=" + ",".join(n.client_address for n in self.nodes)

    def create_command(self, *options: str | Path) -> list[str]:
        cedartx = CHECKOUT / "bin/cedartx"
        return pin_command(self.generator_cpus, cedartx, "workload", *options, "--json")

    def run_command(self, *options: str | Path) -> Any:
        return json.loads(subprocess.check_output(self.create_command(*options)))

    def start_cluster(self) -> None:
        arguments = self.arguments
        cedartx = arguments.server_checkout.resolve() / "bin/cedartx"
        for launcher in [cedartx, CHECKOUT / "bin/cedartx"]:  # Builds it if necessary.
            subprocess.check_output([launcher, "--version"])
        self.nodes[0].request_founding(cedartx)
        for node in self.nodes:
            node.start_process(cedartx, self.nodes, arguments.jvm_option, arguments.node_option)
            self.cleanup.callback(node.kill_process)
        for node in self.nodes:
            node.wait_for_page("/readyz")

    def start_generator(self) -> subprocess.Popen[bytes]:
        """Returns once the preload is over and the load has begun."""
        arguments = self.arguments
        seconds = arguments.phases * arguments.phase_seconds + MARGIN_SECONDS
        if not arguments.no_kill:
            seconds += LOOKUP_SECONDS + FAILOVER_SECONDS + arguments.phase_seconds
        command = self.create_command(
            "run",
            self.endpoints_option,
            f"--profile={arguments.profile}",
            f"--concurrency={arguments.concurrency}"
            if arguments.concurrency
            else f"--rate={arguments.rate}",
            f"--users={arguments.users}",
            f"--threads={arguments.generator_threads}",
            "--preload",
            f"--warm-up={arguments.warm_up_seconds}s",
            f"--duration={seconds}s",
            f"--timeline={self.timeline_file}",
            *arguments.generator_option,
        )
        log_file = self.directory / "generator.log"
        with log_file.open("wb") as log:
            generator = subprocess.Popen(
                command,
                env={"CEDARTX_JAVA_OPTIONS": GENERATOR_JVM_OPTIONS} | dict(os.environ),
                stdout=subprocess.PIPE,
                stderr=log,
            )
        self.cleanup.callback(generator.kill)
        while not (self.timeline_file.exists() and self.timeline_file.stat().st_size):
            if generator.poll() is not None:
                raise SystemExit("the generator failed:\n" + log_file.read_text()[-2000:])
            time.sleep(0.1)
        return generator

    def run_phases(self) -> dict[str, dict[str, Any]]:
        arguments = self.arguments
        generator = self.start_generator()
        start_time = math.floor(time.time()) + arguments.warm_up_seconds
        # A node's first scrape loads and compiles code, which a monitored node has long done.
        for node in self.nodes:
            node.fetch_page("/metrics")
        phases: list[Phase] = []
        for index in range(arguments.phases):
            name = "all_up" if arguments.phases == 1 else f"all_up_{index + 1}"
            end_time = start_time + arguments.phase_seconds
            phases.append(measure_phase(name, self.nodes, generator.pid, start_time, end_time))
            start_time = end_time
        report_options = []
        if not arguments.no_kill:
            target = self.nodes[self.run_command("leaders", self.endpoints_option)["viral_node"]]
            sleep_until(start_time + LOOKUP_SECONDS)
            report_options.append(f"--fault=kill={time.time():.3f}")
            target.kill_process()
            start_time += LOOKUP_SECONDS + FAILOVER_SECONDS
            survivors = [node for node in self.nodes if node is not target]
            end_time = start_time + arguments.phase_seconds
            phases.append(measure_phase("one_down", survivors, generator.pid, start_time, end_time))
        result = json.loads(generator.communicate()[0])
        report_options += [f"--window={p.name}={p.start_time}-{p.end_time}" for p in phases]
        report = self.run_command("report", self.timeline_file, "--seconds", *report_options)
        windows, seconds = report["windows"][: len(phases)], report["windows"][len(phases) :]
        lines = {
            f"{phase.name} {name}": fields
            for phase, window in zip(phases, windows, strict=True)
            for name, fields in summarize_phase(phase, window, seconds).items()
        }
        for fault in report["faults"]:
            lines["from_kill"] = {"failed_saves": fault["window"]["failed_saves"]} | {
                name: fault[name]
                for name in ["shard_gap_ms", "worst_second_p99_ms", "seconds_over_limit"]
            }
        lines["whole_run"] = {
            name: result[name]
            for name in ["verified", "violations", "failed_saves", "first_failure"]
        }
        return lines


def main() -> int:
    arguments = parse_arguments(create_parser("tools/benchmark/headline", __doc__))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as cleanup:
        directory = create_directory(arguments, cleanup)
        benchmark = Benchmark(arguments, directory, cleanup)
        # On a node's core, this process would preempt an event loop while it samples the counters.
        os.sched_setaffinity(0, benchmark.generator_cpus)
        benchmark.start_cluster()
        lines = benchmark.run_phases()
        (directory / "result.json").write_text(json.dumps(lines, indent=2))
    if arguments.details:
        print(format_lines(lines), end="\n\n")
    print(format_lines(select_summary(lines)))
    if not lines["whole_run"]["verified"]:
        return 1
    return VOID_EXIT_CODE if any(fields.get("void") for fields in lines.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
