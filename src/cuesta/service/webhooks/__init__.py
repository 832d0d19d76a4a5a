"""A webhook from its route to the queue of its node."""
