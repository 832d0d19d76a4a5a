"""What a farmer expects of each operation.

It follows docs/reference/plans.md, and shares no code with the backend.
"""
