"""Tests any collar implementation against the reference, as docs/collar-test.md describes."""
