"""Threads and forked processes. One interpreter cannot load a cluster and relay its traffic."""

import multiprocessing
import threading

FORK = multiprocessing.get_context("fork")


def start_thread(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def start_process(target, *arguments):
    process = FORK.Process(target=target, args=arguments, daemon=True)
    process.start()
    return process


def start_tasks(function, inputs):
    """Calls function in one process for each of inputs. Returns a function to get the results."""

    def start_task(task_input):
        receiver, sender = FORK.Pipe(duplex=False)
        with sender:  # Once it is closed here, a failed task raises EOFError in recv.
            start_process(lambda: sender.send(function(task_input)))
        return receiver

    receivers = [start_task(task_input) for task_input in inputs]
    return lambda: [receiver.recv() for receiver in receivers]
