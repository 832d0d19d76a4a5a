"""The stages of a network server event, in order. It passes through each once.

1. `endpoint` authenticates the request, and parses it when `admission` releases it from the queue.
2. `forwarding` finds the collar's ranch, with `directory` if the URL names another, and that ranch's owner.
3. `ingestion` gives the event to the ranch's reconciler.
4. `receipts` and `downlinks` carry out the reconciler's commands, concurrently.
"""
