"""Formats the results: one titled line of name=value fields per dictionary."""

from typing import Any

MAX_VALUE_LENGTH = 120
# By section of a phase. None selects all fields. Two phases take fewer than 1,900 characters.
SUMMARY_FIELDS: dict[str, list[str] | None] = {
    "result": None,
    "second_p99_ms": None,
    "stage_p50_ms": ["sync"],
    "stage_p99_ms": ["queue", "validation", "replication", "sync"],
    "per_save": ["cpu_us", "loop_cpu_us", "allocated_bytes", "written_bytes", "log_syncs"],
    "loops": None,
    "leaders": None,
    "nodes": ["steal_cores", "max_pause_ms"],
    "generator": ["cpu_us", "send_lag_p99_ms", "client_lag_p99_ms", "void"],
    "from_kill": None,
    "whole_run": None,
}


def select_summary(lines: dict[str, dict[str, Any]]) -> dict[str, dict[str, Any]]:
    """Returns the fields that decide a comparison, with long texts truncated."""
    summary = {}
    for title, fields in lines.items():
        section = title.split()[-1]
        if section in SUMMARY_FIELDS:
            summary[title] = {
                name: format_value(fields[name])[:MAX_VALUE_LENGTH]
                for name in SUMMARY_FIELDS[section] or fields
                if name in fields
            }
    return summary


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
    return str(value)


def format_lines(lines: dict[str, dict[str, Any]]) -> str:
    return "\n".join(
        " ".join([f"{title}:", *(f"{name}={format_value(fields[name])}" for name in fields)])
        for title, fields in lines.items()
    )
