"""Import of collar lists: read the rows, then match them with the registered collars."""
