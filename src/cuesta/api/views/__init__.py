"""One shared view of each watched ranch, whose changes are pushed to its consoles."""
