"""Selects the mutations of the most recently changed files."""

import subprocess
from collections.abc import Iterable
from pathlib import Path

from .catalog import Mutation


def list_changed_paths() -> list[Path]:
    """Returns the uncommitted paths, and then the paths of each commit, newest first."""
    commands = [["git", "diff", "--name-only", "HEAD"], ["git", "log", "--name-only", "--format="]]
    outputs = [subprocess.check_output(command, text=True) for command in commands]
    return [Path(line) for line in dict.fromkeys("".join(outputs).splitlines())]


def sort_by_recency(mutations: Iterable[Mutation], changed_paths: list[Path]) -> list[Mutation]:
    """Sorts by the first position of a mutated file or the test's file in changed_paths."""
    ranks = {path: rank for rank, path in enumerate(changed_paths)}

    def get_sort_key(mutation: Mutation) -> tuple[int, str]:
        paths = [*mutation.mutated_sources, mutation.test.path]
        # A path without a rank is untracked, and so newer than all others.
        return min(ranks.get(path, -1) for path in paths), mutation.name

    return sorted(mutations, key=get_sort_key)
