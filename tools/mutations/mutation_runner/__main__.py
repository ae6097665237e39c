"""The command line of tools/mutations/run, whose working directory is the repository's root."""

import argparse
import difflib
import math
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from test_runner.catalog import DETERMINISTIC_MODULES

from .catalog import Catalog, Mutation, TestMethod
from .execution import Executor, Result, build_modules
from .selection import list_changed_paths, sort_by_recency

MAX_OUTPUT_LINES = 40


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"the value is '{text}'; expected a positive integer")
    return int(text)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="tools/mutations/run",
        description="Removes each safety rule in turn, and checks that its test fails.",
    )
    parser.add_argument(
        "prefixes", nargs="*", metavar="PREFIX", help="of mutation names (default: all)"
    )
    parser.add_argument(
        "--check", action="store_true", help="only check that all markers apply and have a test"
    )
    parser.add_argument("--diff", action="store_true", help="only print the mutants as patches")
    parser.add_argument(
        "--no-build",
        action="store_true",
        help="use the classes and target/test-classpath files of an earlier run or of bin/test",
    )
    parser.add_argument(
        "--jobs",
        type=parse_positive_integer,
        default=(len(os.sched_getaffinity(0)) + 1) // 2,
        metavar="COUNT",
        help="mutants to run in parallel (default: half of the processors)",
    )
    parser.add_argument(
        "--deterministic", action="store_true", help="omit the mutants whose tests use real time"
    )
    parser.add_argument(
        "--recent",
        type=parse_positive_integer,
        metavar="COUNT",
        help="run the COUNT mutants whose source or test file changed last",
    )
    parser.add_argument(
        "--time-limit",
        type=parse_positive_integer,
        default=math.inf,
        metavar="SECONDS",
        help="skip the mutants that have not finished SECONDS after the build",
    )
    return parser


def print_diff(mutation: Mutation) -> None:
    for path, source in mutation.mutated_sources.items():
        original_lines = path.read_text("utf-8").splitlines(keepends=True)
        mutated_lines = source.splitlines(keepends=True)
        sys.stdout.writelines(
            difflib.unified_diff(original_lines, mutated_lines, f"a/{path}", f"b/{path}")
        )


def run_mutations(
    mutations: list[Mutation], job_count: int, time_limit_seconds: float
) -> list[Result]:
    mutations_by_test: dict[TestMethod, list[Mutation]] = defaultdict(list)
    for mutation in mutations:
        mutations_by_test[mutation.test].append(mutation)
    results = []
    with (
        tempfile.TemporaryDirectory(prefix="mutations-") as work_directory,
        ThreadPoolExecutor(job_count) as pool,
        ExitStack() as exit_stack,
    ):
        executor = Executor(
            Path(work_directory), mutations[0].test.get_module(), job_count, time_limit_seconds
        )
        exit_stack.callback(executor.cancel_run)
        print("| Mutation | Rule | Test | Result | Seconds |\n|---|---|---|---|---:|")
        for test_results in pool.map(
            lambda item: list(executor.run_mutants(*item)), mutations_by_test.items()
        ):
            for result in test_results:
                print_result(result)
                results.append(result)
    return results


def print_result(result: Result) -> None:
    mutation = result.mutation
    print(
        f"| {mutation.name} | {mutation.rule} | `{mutation.test}` | {result.outcome}"
        f" | {result.elapsed_seconds:.1f} |",
        flush=True,
    )
    if result.is_failure():
        output_lines = result.output.splitlines()[-MAX_OUTPUT_LINES:]
        print(f"{mutation.name}: {result.outcome}", *output_lines, sep="\n  ", file=sys.stderr)


def main() -> int:
    parser = create_parser()
    arguments = parser.parse_args()
    catalog = Catalog(Path())
    if catalog.errors:
        print(*catalog.errors, sep="\n", file=sys.stderr)
        return 1
    prefixes = tuple(arguments.prefixes or [""])
    for prefix in prefixes:
        if not any(name.startswith(prefix) for name in catalog.mutations):
            parser.error(f"no mutation name starts with '{prefix}'")
    if arguments.check:
        return 0
    mutations = [
        catalog.mutations[name] for name in sorted(catalog.mutations) if name.startswith(prefixes)
    ]
    if arguments.deterministic:
        mutations = [
            mutation
            for mutation in mutations
            if mutation.test.get_module() in DETERMINISTIC_MODULES
        ]
        if not mutations:
            parser.error("no selected mutation has a deterministic test")
    if arguments.recent:
        mutations = sort_by_recency(mutations, list_changed_paths())[: arguments.recent]
    if arguments.diff:
        for mutation in mutations:
            print_diff(mutation)
        return 0
    if not arguments.no_build:
        build_modules({mutation.test.get_module() for mutation in mutations})
    start_time = time.monotonic()
    results = run_mutations(mutations, arguments.jobs, arguments.time_limit)
    detected_count = sum(result.is_detected() for result in results)
    failure_count = sum(result.is_failure() for result in results)
    print(
        f"Mutants: {detected_count} detected, {failure_count} failed,"
        f" {len(results) - detected_count - failure_count} skipped at the time limit,"
        f" in {time.monotonic() - start_time:.0f} s",
        file=sys.stderr,
    )
    return 1 if failure_count else 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit("tools/mutations/run: interrupted")
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"tools/mutations/run: {error}")
