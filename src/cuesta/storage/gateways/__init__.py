"""Gateways, which ranches share: their records, and the accounts of their airtime."""
