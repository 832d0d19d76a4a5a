"""Which herd had which land: from the history of versions, and from the archive of what was pruned."""
