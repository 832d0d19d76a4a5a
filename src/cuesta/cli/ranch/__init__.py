"""Commands for the work on one ranch."""
