"""Tests any collar implementation against the reference, as docs/firmware/collar-test.md describes."""
