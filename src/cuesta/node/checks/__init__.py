"""The checks that raise the events of a node's ranches. A ranch in which nothing is amiss costs no query."""
