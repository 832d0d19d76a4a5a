"""A process that forks the node's workers.

It is forked before the node has an event loop, threads or ranches. A worker therefore starts in milliseconds,
shares the imported modules' memory, and inherits the node's settings and `Clock`. When the node exits, even
by SIGKILL, the fork server kills every worker and their subprocesses.
"""

import os
import signal
import socket
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import NoReturn

from cuesta.service.logs import logger

WorkerMain = Callable[[socket.socket], None]


class ForkServer:
    def __init__(self, run_worker: WorkerMain) -> None:
        self._run_worker = run_worker

    @contextmanager
    def run(self, node_socket: socket.socket) -> Iterator[None]:
        """`node_socket` is closed in the new process, so that no worker can keep the node's port open."""
        self._control, remote_control = socket.socketpair()
        pid = os.fork()
        if pid == 0:
            node_socket.close()
            self._control.close()
            _serve_forks(remote_control, self._run_worker)
        remote_control.close()
        with self._control:
            yield
        os.waitpid(pid, 0)

    def start_worker(self, niceness: int) -> socket.socket:
        """Return the connection to a new worker. Raise BrokenPipeError if the fork server has exited."""
        connection, remote_connection = socket.socketpair()
        with remote_connection:
            socket.send_fds(self._control, [niceness.to_bytes(signed=True)], [remote_connection.fileno()])
        return connection


def _serve_forks(control: socket.socket, run_worker: WorkerMain) -> NoReturn:
    os.setpgid(0, 0)  # Ctrl+C then reaches only the node, which finishes its requests first.
    try:
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the workers.
        while (request := socket.recv_fds(control, 1, 1))[0]:
            niceness = int.from_bytes(request[0], signed=True)
            [descriptor] = request[1]
            with socket.socket(fileno=descriptor) as connection:
                if os.fork() == 0:
                    control.close()
                    _run_worker(run_worker, connection, niceness)
    finally:
        os.killpg(0, signal.SIGKILL)
        os._exit(1)


def _run_worker(run_worker: WorkerMain, connection: socket.socket, niceness: int) -> NoReturn:
    try:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        connection.set_inheritable(False)
        with suppress(PermissionError):
            os.nice(niceness)
        run_worker(connection)
    except Exception:
        logger.exception("api_worker_failed")
    finally:
        os._exit(1)
