"""Import of paddocks and collar lists, and export. docs/files.md describes the formats."""
