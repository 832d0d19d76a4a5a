"""The node's HTTP server and its ASGI application."""
