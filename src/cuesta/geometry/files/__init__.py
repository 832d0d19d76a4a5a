"""Import of maps and collar lists, and export. docs/reference/files.md describes the formats."""
