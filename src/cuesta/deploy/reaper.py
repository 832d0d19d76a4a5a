"""Runs one command, and kills all of its descendants when it or the supervisor exits.

The reaper is a child subreaper (prctl(2)), so a process that daemonizes, as the postmaster does under
Patroni, remains its descendant. It has its own session and is never paused, so it can still clean up
after the supervisor's process group receives SIGKILL. SIGTERM makes it kill the process tree at once.
If the supervisor has died, the reaper also removes the manifest that announces its cluster.

The only argument is a JSON object. The command's pid is written to stdout, and its output to stderr.
"""

import contextlib
import ctypes
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import psutil

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
HANDLED_SIGNALS = {signal.SIGCHLD, signal.SIGHUP, signal.SIGTERM}
EXIT_CANNOT_EXECUTE = 126  # POSIX shells use the same exit status.


def list_descendants(pid: int) -> list[psutil.Process]:
    """Return the descendants of `pid`; there are none if it has exited."""
    try:
        return psutil.Process(pid).children(recursive=True)
    except psutil.NoSuchProcess:
        return []


def signal_descendants(pid: int, signal_number: int) -> None:
    """Signal each descendant of `pid` once, including those that are forked during the call."""
    signalled: set[psutil.Process] = set()
    while remaining := [process for process in list_descendants(pid) if process not in signalled]:
        for process in remaining:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)
        signalled.update(remaining)


def _set_process_option(option: int, value: int) -> None:
    if ctypes.CDLL(None, use_errno=True).prctl(option, ctypes.c_ulong(value)) != 0:
        raise OSError(ctypes.get_errno(), f"prctl({option}, {value}) failed")


def _prepare_child() -> None:
    _set_process_option(PR_SET_PDEATHSIG, signal.SIGKILL)
    signal.pthread_sigmask(signal.SIG_SETMASK, [])


def _wait_for_exit(child_pid: int, supervisor_pid: int) -> int:
    """Reap orphans until the process tree has to be killed, and return a shell-style exit status."""
    # The parent death signal also arrives when only the spawning thread exits, hence getppid().
    while os.getppid() == supervisor_pid and signal.sigwait(HANDLED_SIGNALS) != signal.SIGTERM:
        while exited := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG):
            if exited.si_pid == child_pid:
                return exited.si_status + (0 if exited.si_code == os.CLD_EXITED else 128)
    return 128 + signal.SIGKILL


def _kill_descendants() -> None:
    # Stopping them first keeps a process from reacting to the death of another, as in a power failure.
    signal_descendants(os.getpid(), signal.SIGSTOP)
    signal_descendants(os.getpid(), signal.SIGKILL)
    with contextlib.suppress(ChildProcessError):
        while True:
            os.wait()


def main() -> int:
    request = json.loads(sys.argv[1])
    signal.pthread_sigmask(signal.SIG_BLOCK, HANDLED_SIGNALS)
    _set_process_option(PR_SET_CHILD_SUBREAPER, 1)
    _set_process_option(PR_SET_PDEATHSIG, signal.SIGHUP)
    try:
        child = subprocess.Popen(
            request["arguments"], stdout=sys.stderr, preexec_fn=_prepare_child, **request["identity"]
        )
    except OSError as error:
        print(f"cannot execute {request['arguments'][0]}: {error.strerror}", file=sys.stderr)
        return EXIT_CANNOT_EXECUTE
    try:
        print(child.pid, flush=True)
        return _wait_for_exit(child.pid, request["supervisor_pid"])
    finally:
        _kill_descendants()
        if request["manifest_path"] and os.getppid() != request["supervisor_pid"]:
            Path(request["manifest_path"]).unlink(missing_ok=True)


if __name__ == "__main__":
    sys.exit(main())
