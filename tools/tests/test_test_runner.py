import os
import tempfile
import unittest
from pathlib import Path

from test_runner.job import Job, Worker, run_job
from test_runner.workers import allocate_workers


def run_script(script):
    worker = Worker([min(os.sched_getaffinity(0))], range(20_000, 21_000))
    with tempfile.TemporaryDirectory() as directory:
        return run_job(Job("script", ["sh", "-c", script], Path()), worker, Path(directory))


class TestRunnerTest(unittest.TestCase):
    def test_real_time_workers_share_no_core_and_no_port(self):
        for core_count in range(1, 130):
            workers = allocate_workers(list(range(core_count)))
            disjoint_workers = workers.real_time + workers.deterministic[:1]
            cores = [core for worker in disjoint_workers for core in worker.cores]
            ports = [port for worker in disjoint_workers for port in worker.ports]
            self.assertTrue(workers.real_time)
            self.assertEqual(cores, list(range(core_count)))
            self.assertEqual(len(ports), len(set(ports)))

    def test_job_gets_cores_and_ports_of_worker(self):
        self.assertEqual(run_script("nproc; echo $CEDARTX_PORT_RANGE").output, "1\n20000-20999\n")

    def test_nonzero_exit_code_counts_as_failure(self):
        result = run_script("echo '[   3 tests successful ]'; echo 'ℹ skipped 2'; exit 1")
        self.assertFalse(result.succeeded)
        self.assertEqual(result.count_tests(), {"passed": 3, "skipped": 2, "failed": 1})
