"""Saves the operations on plans and herds that `cuesta.domain` decides on."""
