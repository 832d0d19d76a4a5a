# Ctrl-C left a simulated gateway on the server

## Symptom

An independent tester found that interrupting `simulate-udp` left a gateway on both real servers.

## Cause

An entity's deletion was registered after the response to its creation, and only devices were shielded from
cancellation.

## Fix

Every creation completes before the cancellation takes effect.

## Tests

`tests/simulator/udp/test_provisioning.py`.
