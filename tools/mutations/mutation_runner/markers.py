"""Turns the marker comments of one Java file into text edits. docs/testing.md has the syntax."""

import re
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from .java_tokens import (
    Token,
    find_closing_bracket,
    find_statement_end,
    list_code_tokens,
    list_line_comments,
    list_token_texts,
)

MARKER_PATTERN = re.compile(r"^[ \t]*// mutation (?P<name>[\w-]+):", re.MULTILINE)
LINE_BREAK_PATTERN = re.compile(r"\s*\n\s*//\s*")
TARGET = r"(?P<target>statement\b|condition\b|`[^`]+`)"
CODE = r"`(?P<code>[^`]+)`"
EDIT_PATTERNS = [
    re.compile(f"delete {TARGET}"),
    re.compile(f"replace {TARGET} with {CODE}"),
    re.compile(f"insert {CODE}"),
]


class MarkerError(Exception):
    """A marker is malformed, or does not match the code after it."""


@dataclass(frozen=True)
class Edit:
    start_offset: int
    end_offset: int
    replacement: str


@dataclass(frozen=True)
class Marker:
    name: str
    offset: int
    line_number: int
    instruction: str
    """The rest of the comment on one line. Only the edit at its start is significant."""


def list_markers(source: str) -> list[Marker]:
    markers = []
    for comment in list_line_comments(source):
        for match in MARKER_PATTERN.finditer(comment[0]):
            offset = comment.start() + match.start()
            instruction = LINE_BREAK_PATTERN.sub(" ", comment[0][match.end() :]).strip()
            line_number = source.count("\n", 0, offset) + 1
            markers.append(Marker(match["name"], offset, line_number, instruction))
    return markers


def resolve_marker(source: str, marker: Marker) -> Edit:
    """Returns the edit that marker describes, or raises MarkerError."""
    target, code = parse_instruction(marker.instruction)
    if target is None:
        return Edit(marker.offset, marker.offset, code)
    tokens = list_code_tokens(source)
    tokens = tokens[bisect_left(tokens, marker.offset, key=Token.start) :]
    texts = [token[0] for token in tokens]
    start_index, end_index = find_target(texts[: find_statement_end(texts, 0)], target)
    return Edit(tokens[start_index].start(), tokens[end_index - 1].end(), code)


def parse_instruction(instruction: str) -> tuple[str | None, str]:
    """Returns the target, which is None for an insertion, and the new code."""
    for pattern in EDIT_PATTERNS:
        if match := pattern.match(instruction):
            return match.groupdict().get("target"), match.groupdict().get("code", "")
    raise MarkerError(
        f"the edit is '{instruction}'; expected delete TARGET, replace TARGET with `CODE` or"
        " insert `CODE`, where TARGET is statement, condition or `CODE`"
    )


def find_target(statement: list[str], target: str) -> tuple[int, int]:
    """Returns the range of the tokens of statement that target selects."""
    if not statement:
        raise MarkerError("no statement follows the marker")
    if target == "statement":
        return 0, len(statement)
    if target == "condition":
        if statement[0] not in ("if", "while"):
            raise MarkerError(f"the statement starts with '{statement[0]}'; expected if or while")
        return 2, find_closing_bracket(statement, 1)
    expected = list_token_texts(target.strip("`"))
    indexes = find_occurrences(statement, expected)
    if len(indexes) != 1:
        raise MarkerError(f"{target} occurs {len(indexes)} times in the next statement; expected 1")
    return indexes[0], indexes[0] + len(expected)


def find_occurrences(texts: Sequence[str], expected: Sequence[str]) -> list[int]:
    return [
        index for index in range(len(texts)) if texts[index : index + len(expected)] == expected
    ]


def apply_edits(source: str, edits: Iterable[Edit]) -> str:
    """Returns the mutant of source. It keeps the line numbers, so stack traces match source."""
    parts = []
    offset = 0
    for edit in sorted(edits, key=lambda edit: (edit.start_offset, edit.end_offset)):
        if edit.start_offset < offset:
            raise MarkerError("two markers of one mutation edit the same code")
        line_breaks = "\n" * source.count("\n", edit.start_offset, edit.end_offset)
        # The spaces keep the replacement from merging with an adjacent token.
        parts += [source[offset : edit.start_offset], f" {edit.replacement} {line_breaks}"]
        offset = edit.end_offset
    return "".join(parts) + source[offset:]
