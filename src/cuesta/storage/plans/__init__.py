"""Loads and saves the plans that `cuesta.domain` decides on."""
