"""Delivers virtual fences to cattle collars over LoRaWAN Class A, and proves that they arrived."""
