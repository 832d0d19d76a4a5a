"""The `cuesta` command."""
