"""Pairs the markers in the main sources with the annotations in the test sources."""

import re
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

from .java_tokens import list_token_texts
from .markers import Edit, MarkerError, apply_edits, list_markers, resolve_marker

# These patterns match tokens that are joined by single spaces.
STRING = r'"(?:\\.|[^"\\])+"'
ANNOTATION_PATTERN = re.compile(
    rf'@ DetectsMutation \( (?:name = "(?P<name>[\w-]+)" , '
    rf"rule = (?P<rule>{STRING}(?: \+ {STRING})*) \)(?=.*? void (?P<method>\w+) \())?"
)


@dataclass(frozen=True)
class TestMethod:
    path: Path
    """The source file, as MODULE/src/test/java/PACKAGE/CLASS.java."""
    method_name: str

    def get_module(self) -> str:
        return self.path.parts[0]

    def get_class_name(self) -> str:
        return ".".join(self.path.with_suffix("").parts[4:])

    def __str__(self) -> str:
        return f"{self.path.stem}#{self.method_name}"


@dataclass(frozen=True)
class Mutation:
    name: str
    rule: str
    test: TestMethod
    mutated_sources: dict[Path, str]


class Catalog:
    """The mutations under root_directory, to which all their paths are relative."""

    def __init__(self, root_directory: Path) -> None:
        self.mutations: dict[str, Mutation] = {}
        self.errors: list[str] = []
        self._marker_locations: dict[str, str] = {}
        self._mutated_sources: dict[str, dict[Path, str]] = defaultdict(dict)
        for path in sorted(root_directory.glob("*/src/main/java/**/*.java")):
            if "// mutation " in (source := path.read_text("utf-8")):
                self._add_markers(path.relative_to(root_directory), source)
        for path in sorted(root_directory.glob("*/src/test/java/**/*.java")):
            if "@DetectsMutation" in (source := path.read_text("utf-8")):
                self._add_annotations(path.relative_to(root_directory), source)
        for name, location in self._marker_locations.items():
            if name not in self.mutations:
                self.errors.append(f"{location}: {name}: no test has its @DetectsMutation")

    def _add_markers(self, path: Path, source: str) -> None:
        edits_by_name: dict[str, list[Edit]] = defaultdict(list)
        for marker in list_markers(source):
            location = self._marker_locations[marker.name] = f"{path}:{marker.line_number}"
            try:
                edits_by_name[marker.name].append(resolve_marker(source, marker))
            except MarkerError as error:
                self.errors.append(f"{location}: {marker.name}: {error}")
        for name, edits in edits_by_name.items():
            try:
                self._mutated_sources[name][path] = apply_edits(source, edits)
            except MarkerError as error:
                self.errors.append(f"{path}: {name}: {error}")

    def _add_annotations(self, path: Path, source: str) -> None:
        for match in ANNOTATION_PATTERN.finditer(" ".join(list_token_texts(source))):
            name = match["name"]
            if name is None:
                self.errors.append(
                    f'{path}: expected @DetectsMutation(name = "NAME", rule = "SENTENCE")'
                    " with string literals, on a void method"
                )
            elif name in self.mutations:
                self.errors.append(f"{path}: {name}: {self.mutations[name].test} also has the name")
            elif name not in self._marker_locations:
                self.errors.append(f"{path}: {name}: no main source has '// mutation {name}:'")
            else:
                rule = match["rule"].replace('" + "', "")[1:-1].replace('\\"', '"')
                test = TestMethod(path, match["method"])
                self.mutations[name] = Mutation(name, rule, test, self._mutated_sources[name])
