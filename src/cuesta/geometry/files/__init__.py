"""Import of maps and collar lists, and export. docs/files.md describes the formats."""
