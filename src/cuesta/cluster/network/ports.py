"""Reserves loopback ports for as long as a cluster runs, and reuses them on its next start.

A reservation is a bound socket that does not listen. A server can bind the same port with SO_REUSEADDR,
but another cluster cannot allocate it, even while that server is down.
"""

import errno
import json
import random
import socket
from pathlib import Path

from cuesta.deploy.errors import ClusterError
from cuesta.deploy.files import load_state, write_private_file

LOOPBACK_HOST = "127.0.0.1"
# These ports are below Linux's ephemeral ports, which outgoing connections occupy.
PORT_RANGE = range(12000, 32768)
MAX_BIND_ATTEMPTS = 100


class PortAllocator:
    def __init__(self, state_path: Path) -> None:
        self._state_path = state_path
        self._ports = load_state(state_path, dict[str, int], dict)
        self.abandoned_ports = set(self._ports.values())
        """Those of the previous run that this run has not reserved."""
        self._reservations: list[socket.socket] = []

    def reserve_port(self, name: str, *, is_fixed: bool = False) -> int:
        """Return the previous port of `name` if it is free. A fixed port is never replaced by another."""
        if previous_port := self._ports.get(name):
            if self._bind_port(previous_port, allow_time_wait=True):
                self.abandoned_ports.discard(previous_port)
                return previous_port
            if is_fixed:
                raise ClusterError(f"port {previous_port} of {name} cannot change, but it is in use")
        for port in random.SystemRandom().sample(PORT_RANGE, MAX_BIND_ATTEMPTS):
            if port not in self._ports.values() and self._bind_port(port, allow_time_wait=False):
                self._ports[name] = port
                return port
        raise ClusterError(f"no free port for {name} from {PORT_RANGE[0]} to {PORT_RANGE[-1]}")

    def save_ports(self) -> None:
        write_private_file(self._state_path, json.dumps(self._ports, indent=2))

    def close(self) -> None:
        while self._reservations:
            self._reservations.pop().close()

    def _bind_port(self, port: int, *, allow_time_wait: bool) -> bool:
        reservation = socket.socket()
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, allow_time_wait)
        try:
            reservation.bind((LOOPBACK_HOST, port))
        except OSError as error:
            reservation.close()
            if error.errno != errno.EADDRINUSE:
                raise
            return False
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, True)
        self._reservations.append(reservation)
        return True
