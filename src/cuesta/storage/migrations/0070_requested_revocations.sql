-- The tokens that have revoked this token's device in their own ranches. See storage/people/devices.py.
ALTER TABLE tokens ADD revocation_requested_by uuid[];
