"""The evidence that a proof of arrival states."""
