"""The link model: uplink loss, receive windows, and the route that the network server will choose."""
