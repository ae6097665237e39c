"""Splits Java source into tokens, and finds the extent of brackets and statements."""

import re
from collections.abc import Sequence

Token = re.Match[str]

# Consecutive line comments are one token, because the formatter wraps a long comment.
TOKEN_PATTERN = re.compile(
    r"//[^\n]*(?:\n[ \t]*//[^\n]*)*|/\*.*?\*/"
    r'|"""(?:\\.|[^\\])*?"""|"(?:\\.|[^"\\])*"'
    r"|'(?:\\.|[^'\\])*'"
    r"|[\w$]+|&&|\|\||->|::|\+\+|--|[-+*/%&|^<>=!]=|\S",
    re.DOTALL,
)
DEPTH_CHANGES = {"(": 1, "[": 1, "{": 1, ")": -1, "]": -1, "}": -1}
BLOCK_CONTINUATIONS = {"else", "catch", "finally", ";", "."}


def list_code_tokens(source: str) -> list[Token]:
    return [token for token in TOKEN_PATTERN.finditer(source) if token[0][:2] not in ("//", "/*")]


def list_token_texts(source: str) -> list[str]:
    return [token[0] for token in list_code_tokens(source)]


def list_line_comments(source: str) -> list[Token]:
    return [token for token in TOKEN_PATTERN.finditer(source) if token[0].startswith("//")]


def find_closing_bracket(texts: Sequence[str], opening_index: int) -> int:
    depth = 0
    for index in range(opening_index, len(texts)):
        depth += DEPTH_CHANGES.get(texts[index], 0)
        if depth == 0:
            return index
    return len(texts)


def find_statement_end(texts: Sequence[str], start_index: int) -> int:
    """Returns the index after the statement or declaration at start_index, with all its blocks."""
    index = start_index
    while index < len(texts) and DEPTH_CHANGES.get(texts[index], 0) >= 0:
        text = texts[index]
        index = (find_closing_bracket(texts, index) if text in DEPTH_CHANGES else index) + 1
        is_continued = texts[start_index] == "do" or (
            index < len(texts) and texts[index] in BLOCK_CONTINUATIONS
        )
        if text == ";" or (text == "{" and not is_continued):
            break
    return min(index, len(texts))
