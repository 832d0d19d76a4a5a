"""Request and response models of the public API, shared by the server and the client."""
