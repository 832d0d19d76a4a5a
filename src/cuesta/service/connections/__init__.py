"""The one long-lived connection that each ingress process and each peer keeps to a node.

It is a WebSocket on the node's port, and carries batches of webhooks, calls and heartbeats. A late webhook or
call never closes it, so an overload causes no handshake (journal/ingress.md).
"""
