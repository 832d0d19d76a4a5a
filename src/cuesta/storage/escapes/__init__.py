"""Escapes, returns, and the periods in which an animal was not known to be contained."""
