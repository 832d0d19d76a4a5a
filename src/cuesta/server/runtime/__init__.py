"""Tasks, batching and supervision of the node's event loop."""
