"""Hosts as systemd-nspawn containers. Each writes to its own ext4 disk, which can lose power."""

import asyncio
import contextlib
import fcntl
import os
import struct
import subprocess
from pathlib import Path

import psutil

from benchmarks.production_hosts.image import run_shell
from cuesta.cluster.tasks import wait_until

BRIDGE, BRIDGE_ADDRESS = "hosts", "10.99.0.10"
EXT4_IOC_SHUTDOWN = 0x8004587D
DISCARD_UNSYNCED_WRITES = struct.pack("I", 2)


def list_own_cgroups():
    """Return this process's control group in each hierarchy that systemd manages."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    return [
        Path(mount.mountpoint + paths["" if mount.fstype == "cgroup2" else "name=systemd"])
        for mount in psutil.disk_partitions(all=True)
        if mount.fstype == "cgroup2" or "name=systemd" in mount.opts
    ]


class Container:
    """The container with BRIDGE_ADDRESS shares this process's network namespace."""

    def __init__(self, name, address, directory):
        self.name = name
        self.address = address
        self.disk = directory / f"{name}.disk"
        self._mount = directory / name
        self._directory = directory
        self._cgroups = [path / f"cuesta-{os.getpid()}-{name}" for path in list_own_cgroups()]
        self._process = self._init = None

    def replace_disk(self):
        run_shell(f"rm -f {self.disk}; truncate --size 16G {self.disk}; mkfs.ext4 -q {self.disk}")

    async def copy_disk(self, path):
        copy = f"cp --sparse=always {self.disk} {path}"
        await asyncio.to_thread(run_shell, copy)

    async def power_on(self):
        mount = self._mount
        directory = self._directory
        is_bridged = self.address != BRIDGE_ADDRESS
        layers = f"lowerdir={directory}/image,upperdir={mount}/upper,workdir={mount}/work"
        script = f"""
            mount -t tmpfs tmpfs /run
            mkdir -p {mount}; mount -o loop {self.disk} {mount}; mkdir -p {mount}/{{upper,work,root}}
            mount -t overlay -o {layers} overlay {mount}/root
            for group in {" ".join(map(str, self._cgroups))}
            do mkdir $group; echo $$ > $group/cgroup.procs; done
            exec systemd-nspawn --boot --machine {self.name} --directory {mount}/root --register no \
                --keep-unit --console passive \
                --bind {directory}/shared:/mnt {f"--network-bridge {BRIDGE}" * is_bridged}
        """
        with (directory / f"{self.name}.log").open("a") as log:
            self._process = await asyncio.create_subprocess_exec(
                "unshare", "--mount", "bash", "-ec", script, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )
        await wait_until(f"{self.name} has booted (see {log.name})", self._has_booted)
        if is_bridged:
            await self.run(f"ip address add {self.address}/24 dev host0; ip link set host0 up")

    async def cut_power(self):
        """The peers get no reset, and the disk loses every write that was not synced."""
        if self._process is None:
            return
        if self._init:
            if self.address != BRIDGE_ADDRESS:
                run_shell(f"ip link delete vb-{self.name}")
            descriptor = os.open(f"/proc/{self._process.pid}/root{self._mount}", os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, DISCARD_UNSYNCED_WRITES)
            os.close(descriptor)
        with contextlib.suppress(ProcessLookupError):
            (self._init or self._process).kill()
        await self._process.wait()
        self._process = self._init = None
        cgroups = " ".join(map(str, self._cgroups))
        await asyncio.to_thread(run_shell, f"find {cgroups} -type d -delete")
        await asyncio.to_thread(run_shell, f"while losetup -j {self.disk} | grep -q .; do sleep 0.1; done")

    async def run(self, script, *, check=True):
        """Return the standard output of a shell script."""
        process = await asyncio.create_subprocess_exec(
            "nsenter",
            "--all",
            "--root",
            "--wd",
            f"--target={self._init.pid}",
            "bash",
            "-ec",
            script,
            env={"PATH": "/opt/cuesta/bin:/usr/sbin:/usr/bin", "HOME": "/root"},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        output, errors = await process.communicate()
        if check and process.returncode:
            raise RuntimeError(f"`{script}` failed on {self.name}:\n{output.decode()}{errors.decode()}")
        return output.decode()

    async def save_journal(self):
        if self._init:
            await self.run(f"journalctl --output short-precise > /mnt/{self.name}-$(date +%T).log")

    async def _has_booted(self):
        with contextlib.suppress(psutil.NoSuchProcess):
            children = psutil.Process(self._process.pid).children()
            self._init = next((child for child in children if child.name() == "systemd"), None)
        return self._init and await self.run("systemctl is-active basic.target", check=False) == "active\n"
