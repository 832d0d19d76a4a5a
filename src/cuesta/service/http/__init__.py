"""Raw ASGI helpers and listening sockets."""
