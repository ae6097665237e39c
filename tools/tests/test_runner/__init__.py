"""Runs the linters and all tests concurrently. See docs/testing.md."""
