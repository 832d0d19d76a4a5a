"""What each collar must receive next, and the fragments that carry it."""
