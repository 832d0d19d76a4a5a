-- A rollout no longer remembers one of its waiting collars. See storage/delivery/rollouts.py.
ALTER TABLE rollouts DROP awaited_dev_eui, DROP awaited_version, DROP awaited_revision;
