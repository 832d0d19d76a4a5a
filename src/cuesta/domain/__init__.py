"""The rules about plans and status, as pure functions. No I/O and no clock."""
