#!/bin/sh
# Installs or upgrades a production host from this checkout: ./install.sh HOST_DIRECTORY (docs/operator/deployment.md).
set -eu
umask 022
checkout=$(dirname "$(realpath "$0")")
# Each state of the source gets its own environment, so the files of a running node never change.
digest=$(cd "$checkout" && find src pyproject.toml constraints.txt -type f ! -name '*.pyc' -exec sha256sum {} + |
    LC_ALL=C sort | sha256sum | cut -c 1-12)
environment=/opt/cuesta/releases/$digest
if [ ! -e "$environment/installed" ]; then
    "${PYTHON:-python3}" -m venv --clear "$environment"
    "$environment/bin/pip" install --quiet --constraint "$checkout/constraints.txt" "$checkout"
    sync
    touch "$environment/installed"
fi
exec "$environment/bin/cuesta" deploy install "$@"
