# A truncated backup was reported as complete

Found by an independent tester, with a file size limit in the backup's last 64 KiB block.

**Cause.** `pyrage` buffers its output, and writes the rest of the buffer while it is dropped, where an error is ignored. Python's
`flush` repeated the error only if the data was small enough to be still in Python's own buffer, so a last block of 4 to 8 KiB was lost
without a trace.

**Fix.** `check_writes` records each failure of the output, and raises it after `pyrage` has returned. Decryption has the same buffer,
so all four calls use it, including the archive's. Reading the file back was rejected: a backup needs only the public key.

**Test.** `test_backup_fails_if_only_its_last_encrypted_block_is_refused` in `tests/storage/test_backup.py`.
