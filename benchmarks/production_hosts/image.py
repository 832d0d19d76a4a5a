"""A Debian image with both checkouts and all downloads, because the containers have no Internet access."""

import os
import shutil
import subprocess
from pathlib import Path

PREVIOUS_RELEASE = "e216e44c"
PACKAGES = "systemd,systemd-sysv,dbus,python3,python3-venv,ca-certificates,iproute2,procps"
REPOSITORY = Path(__file__).parents[2]
DOWNLOAD_SCRIPT = """
set -e
mount -t proc proc /proc
export CUESTA_CACHE_DIR=/opt/cuesta/programs
if [ ! -e /opt/s3/bin/moto_server ]; then
    python3 -m venv /opt/s3
    /opt/s3/bin/pip install --quiet 'moto[s3]' flask flask-cors
fi
# An installation deletes the environments of other releases, so each is kept aside until a host needs it.
for release in previous current; do
    rm -rf /opt/cuesta/releases
    /srv/$release/install.sh --help > /dev/null
    /opt/cuesta/releases/*/bin/cuesta deploy install-programs --bin-dir /tmp/bin
    mv /opt/cuesta/releases /srv/$release/releases
done
"""


def run_shell(command):
    subprocess.run(["bash", "-e", "-o", "pipefail", "-c", command], check=True, cwd=REPOSITORY)


def build_image(image):
    if not image.exists():
        run_shell(f"debootstrap --variant=minbase --include={PACKAGES} bookworm {image}.partial > /dev/null")
        image.with_suffix(".partial").rename(image)
    for path in ("etc/resolv.conf", "etc/ssl/certs/ca-certificates.crt"):
        shutil.copyfile(f"/{path}", image / path)
    (image / "etc/machine-id").write_text("")
    run_shell(f"""
        rm -rf {image}/srv/*; mkdir {image}/srv/previous {image}/srv/current
        git archive {PREVIOUS_RELEASE} | tar -x -C {image}/srv/previous
        git ls-files -z | tar -c --null -T - | tar -x -C {image}/srv/current
    """)
    environment = os.environ | {"PATH": "/usr/sbin:/usr/bin"}
    subprocess.run(
        ["unshare", "--mount", "chroot", image, "sh", "-c", DOWNLOAD_SCRIPT], check=True, env=environment
    )
