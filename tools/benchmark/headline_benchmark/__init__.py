"""The headline benchmark. docs/performance.md describes its method."""
