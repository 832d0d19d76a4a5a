"""NET7: `network-server import` registers all new devices.

Steps: transfer a collar, whose device stays in the former ranch's application, and import a new device.
Expected: the new device is registered. An import into a ranch that never had the collar is refused.
Bug: "collar ... belongs to another ranch", and nothing is registered.
"""

from tests.reproductions.support.commands import run_command
from tests.reproductions.support.device_lists import serve_device_list
from tests.reproductions.support.ranches import Animal, Ranch


def test_device_import_after_transfer(shared_cluster):
    ranch, buyer, unrelated_ranch = (Ranch(shared_cluster) for _ in range(3))
    sold_dev_eui = ranch.animals[0].dev_eui
    run_command(ranch, "collars", "transfer", sold_dev_eui, buyer.ranch_id, "cows").check_returncode()
    command = [*serve_device_list(sold_dev_eui, Animal().dev_eui), "--herd", "cows"]
    assert "another ranch" in run_command(unrelated_ranch, *command).stderr
    assert "Registered 1 collar; skipped 1" in run_command(ranch, *command).stdout
    assert "Registered 0 collars; skipped 2" in run_command(ranch, *command).stdout
