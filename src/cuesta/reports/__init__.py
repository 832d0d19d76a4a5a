"""Decides what a collar's reports mean: their order, the animal's state and its escapes."""
