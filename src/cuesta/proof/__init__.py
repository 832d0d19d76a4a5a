"""Signing, verification and printing of proofs of arrival. No network or database I/O."""
