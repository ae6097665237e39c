"""Divides the machine's cores and ports among the workers."""

from dataclasses import dataclass

from .job import Worker

CORES_PER_REAL_TIME_WORKER = 4
# Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
PORTS = range(20_000, 32_000)
PORTS_PER_WORKER = 1_000


@dataclass(frozen=True)
class Workers:
    real_time: list[Worker]
    deterministic: list[Worker]


def allocate_workers(cores: list[int]) -> Workers:
    """Gives three quarters of cores to real-time workers. A small machine has only one of those."""
    shared_ports, *port_ranges = (
        PORTS[start : start + PORTS_PER_WORKER] for start in range(0, len(PORTS), PORTS_PER_WORKER)
    )
    size = CORES_PER_REAL_TIME_WORKER
    if len(cores) < 2 * size:
        return Workers([Worker(cores, PORTS)], [])
    real_time_count = min(len(port_ranges), len(cores) * 3 // 4 // size)
    shared_cores = cores[real_time_count * size :]
    return Workers(
        [
            Worker(cores[index * size : (index + 1) * size], port_ranges[index])
            for index in range(real_time_count)
        ],
        [Worker(shared_cores, shared_ports) for _ in shared_cores],
    )
