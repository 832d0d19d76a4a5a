"""What collars hold, and the warnings that follow from it."""
