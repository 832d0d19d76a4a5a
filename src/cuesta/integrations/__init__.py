"""Adapters between the network servers' wire formats and `cuesta.lorawan.events`."""
