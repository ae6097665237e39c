"""Compiles each mutant into an overlay directory, and runs its test in a new JVM."""

import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from queue import SimpleQueue

from test_runner.catalog import JAVA_OPTIONS
from test_runner.job import kill_process_group
from test_runner.workers import PORTS

from .catalog import Mutation, TestMethod
from .java_tokens import list_token_texts

PROCESS_TIMEOUT_SECONDS = 300
STARTUP_OPTIONS = ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData"]
TEST_OPTIONS = [*JAVA_OPTIONS, "-Xmx2g"]
PORT_RANGE_VARIABLE = "CEDARTX_PORT_RANGE"
CONSTANT_PATTERN = re.compile(r"\bstatic final \w+ \w+ = [^;]*")
PASSED = "passed"
SKIPPED = "skipped at the time limit"


class TimeLimitError(Exception):
    """The time limit of the whole run has passed."""


@dataclass(frozen=True)
class Result:
    mutation: Mutation
    outcome: str
    output: str
    elapsed_seconds: float

    def is_detected(self) -> bool:
        return self.outcome.startswith("detected")

    def is_failure(self) -> bool:
        return not self.is_detected() and self.outcome != SKIPPED


def build_modules(modules: Iterable[str]) -> None:
    goals = [
        "test-compile",
        "dependency:build-classpath",
        "-Dmdep.outputFile=target/test-classpath",
    ]
    command = ["bin/mvn", "-q", "-pl", ",".join(sorted(modules)), "-am", *goals]
    subprocess.run(command, check=True, stdout=2)


def read_classpath(module: str) -> str:
    target = Path(module, "target").absolute()
    dependencies = (target / "test-classpath").read_text("utf-8").strip()
    return f"{target}/test-classes:{target}/classes:{dependencies}"


def split_port_range(part_count: int) -> list[str]:
    """Divides this process's ports into disjoint ranges, each as FIRST-LAST."""
    bounds = os.environ.get(PORT_RANGE_VARIABLE, f"{PORTS[0]}-{PORTS[-1]}")
    first_port, last_port = map(int, bounds.split("-"))
    size = (last_port + 1 - first_port) // part_count
    starts = [first_port + index * size for index in range(part_count)]
    return [f"{start}-{start + size - 1}" for start in starts]


def list_constants(source: str) -> list[str]:
    return CONSTANT_PATTERN.findall(" ".join(list_token_texts(source)))


def list_dependent_sources(mutation: Mutation) -> list[Path]:
    """Returns the other sources of each module with a mutated constant, which javac inlines."""
    paths: set[Path] = set()
    for path, source in mutation.mutated_sources.items():
        if list_constants(source) != list_constants(path.read_text("utf-8")):
            paths.update(Path(path.parts[0]).glob("src/main/java/**/*.java"))
    return sorted(paths - mutation.mutated_sources.keys())


class Executor:
    """Runs mutants for at most time_limit_seconds. Up to job_count threads may share it."""

    def __init__(
        self, work_directory: Path, module: str, job_count: int, time_limit_seconds: float
    ) -> None:
        """Compiles the test launcher against the JUnit libraries of module."""
        self._work_directory = work_directory
        self._launcher_directory = work_directory / "launcher"
        self._tool_directory = Path(os.environ["JAVA_HOME"], "bin")
        self._running_process_ids: set[int] = set()
        self._free_port_ranges: SimpleQueue[str] = SimpleQueue()
        for port_range in split_port_range(job_count):
            self._free_port_ranges.put(port_range)
        launcher_source = Path(__file__).parent.with_name("RunTests.java")
        command = self._create_compile_command([launcher_source], module, self._launcher_directory)
        subprocess.run(command, check=True)
        self._deadline = time.monotonic() + time_limit_seconds

    def run_mutants(self, test: TestMethod, mutations: Sequence[Mutation]) -> Iterator[Result]:
        """Runs test once without a mutation, and then once with each of mutations."""
        control = None
        for mutation in mutations:
            start_time = time.monotonic()
            try:
                control = control or self._run_test(test, [])
                if control[0] == PASSED:
                    outcome, output = self._run_mutant(mutation)
                else:
                    outcome, output = f"without the mutation: {control[0]}", control[1]
            except TimeLimitError:
                outcome, output = SKIPPED, ""
            yield Result(mutation, outcome, output, time.monotonic() - start_time)

    def cancel_run(self) -> None:
        """Kills the running processes, and starts no further ones."""
        self._deadline = time.monotonic()
        for process_id in list(self._running_process_ids):
            kill_process_group(process_id)

    def _run_mutant(self, mutation: Mutation) -> tuple[str, str]:
        overlay_directory = self._work_directory / "mutants" / mutation.name
        source_paths = list_dependent_sources(mutation)
        for path, source in mutation.mutated_sources.items():
            mutated_path = overlay_directory / path
            mutated_path.parent.mkdir(parents=True, exist_ok=True)
            mutated_path.write_text(source, "utf-8")
            source_paths.append(mutated_path)
        module = mutation.test.get_module()
        command = self._create_compile_command(source_paths, module, overlay_directory)
        error, output = self._run_process(command, Path())
        if error:
            return f"does not compile: javac {error}", output
        outcome, output = self._run_test(mutation.test, [overlay_directory])
        return "survived" if outcome == PASSED else outcome.replace("failed", "detected by"), output

    def _run_test(self, test: TestMethod, overlay_directories: list[Path]) -> tuple[str, str]:
        """Returns the outcome that RunTests wrote, and the JVM's output."""
        module = test.get_module()
        classpath = [*overlay_directories, self._launcher_directory, read_classpath(module)]
        with tempfile.TemporaryDirectory(dir=self._work_directory) as temporary_directory:
            outcome_path = Path(temporary_directory, "outcome")
            command = [str(self._tool_directory / "java"), *STARTUP_OPTIONS, *TEST_OPTIONS]
            command += [f"-Djava.io.tmpdir={temporary_directory}"]
            command += ["-cp", ":".join(map(str, classpath)), "RunTests"]
            command += [test.get_class_name(), test.method_name, str(outcome_path)]
            error, output = self._run_process(command, Path(module))
            if not error and not outcome_path.exists():
                error = "exited during the test"
            return error or outcome_path.read_text("utf-8"), output

    def _create_compile_command(
        self, source_paths: list[Path], module: str, output_directory: Path
    ) -> list[str]:
        command = [str(self._tool_directory / "javac"), "-proc:none", "-d", str(output_directory)]
        command += [f"-J{option}" for option in STARTUP_OPTIONS]
        return [*command, "-cp", read_classpath(module), *map(str, source_paths)]

    def _run_process(self, command: list[str], directory: Path) -> tuple[str | None, str]:
        """Returns why the process failed, or None, and its output."""
        timeout_seconds = min(PROCESS_TIMEOUT_SECONDS, self._deadline - time.monotonic())
        if timeout_seconds <= 0:
            raise TimeLimitError
        with tempfile.TemporaryFile("w+", encoding="utf-8", errors="replace") as log:
            port_range = self._free_port_ranges.get()
            process = subprocess.Popen(
                command,
                cwd=directory,
                env=os.environ | {PORT_RANGE_VARIABLE: port_range},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                process_group=0,
            )
            self._running_process_ids.add(process.pid)
            try:
                status = process.wait(timeout_seconds)
                error = f"exited with status {status}" if status else None
            except subprocess.TimeoutExpired:
                if timeout_seconds < PROCESS_TIMEOUT_SECONDS:
                    raise TimeLimitError from None
                error = f"timed out after {PROCESS_TIMEOUT_SECONDS} s"
            finally:
                kill_process_group(process.pid)  # Includes the nodes that a test has started.
                self._running_process_ids.remove(process.pid)
                process.wait()
                self._free_port_ranges.put(port_range)
            log.seek(0)
            return error, log.read()
