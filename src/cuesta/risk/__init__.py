"""The assessment of what operations, plans and the map mean for containment. It performs no I/O."""
