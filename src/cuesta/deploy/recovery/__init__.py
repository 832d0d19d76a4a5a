"""The checks that keep an old or empty disk from voting or being promoted (journal/old-disks.md)."""
