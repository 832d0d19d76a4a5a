"""Finds the process tree that owns the client end of a loopback TCP connection."""

import contextlib
import os
import socket
import struct
from pathlib import Path

from cuesta.cluster.network.ports import LOOPBACK_HOST

# See sock_diag(7). Reading /proc/net/tcp instead takes time in proportion to all sockets of the machine.
NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1
ALL_STATES = 2**32 - 1
NO_COOKIE = 2**64 - 1
MESSAGE_HEADER = struct.Struct("=IHH8x")  # The length, type and flags of an nlmsghdr.
# The family, protocol, states, addresses and cookie of an inet_diag_req_v2.
REQUEST_BODY = struct.Struct("=BB2xI36s4xQ")
ADDRESSES = struct.Struct("!HH16s16s")
RESPONSE_BODY = struct.Struct("=68xI")  # The inode of an inet_diag_msg.
MAX_RESPONSE_BYTES = 8192


def find_owners(root_pids: dict[str, int], port_pairs: list[tuple[int, int]]) -> list[str | None]:
    """For each (local port, remote port), return the key in `root_pids` of the tree that has that socket."""
    socket_names = [_find_socket_name(*ports) for ports in port_pairs]
    owners: dict[str | None, str] = {
        name: key for key, pid in root_pids.items() for name in _list_open_files(pid)
    }
    return [owners.get(name) for name in socket_names]


def _find_socket_name(local_port: int, remote_port: int) -> str | None:
    """Return the name that the socket has in /proc/PID/fd, or None if there is no such socket."""
    host = socket.inet_aton(LOOPBACK_HOST)
    addresses = ADDRESSES.pack(local_port, remote_port, host, host)
    body = REQUEST_BODY.pack(socket.AF_INET, socket.IPPROTO_TCP, ALL_STATES, addresses, NO_COOKIE)
    header = MESSAGE_HEADER.pack(MESSAGE_HEADER.size + len(body), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(header + body)
        response = netlink.recv(MAX_RESPONSE_BYTES)
    if MESSAGE_HEADER.unpack_from(response)[1] != SOCK_DIAG_BY_FAMILY:
        return None
    return f"socket:[{RESPONSE_BODY.unpack_from(response, MESSAGE_HEADER.size)[0]}]"


def _list_open_files(root_pid: int) -> set[str]:
    """Return the names of the files that a process and its descendants have open."""
    names = set()
    pids = [str(root_pid)]
    while pids:
        process_directory = Path("/proc", pids.pop())
        # A process or thread may exit, and a descriptor may be closed, during the scan.
        ignore_exit = contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError)
        with ignore_exit, os.scandir(process_directory / "fd") as descriptors:
            for descriptor in descriptors:
                with ignore_exit:
                    names.add(os.readlink(descriptor))  # noqa: PTH115 - pathlib is several times slower.
            for thread_directory in (process_directory / "task").iterdir():
                with ignore_exit:
                    pids += (thread_directory / "children").read_text().split()
    return names
