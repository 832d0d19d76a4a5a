# The check accepted two settings with which no fence arrives

**Found by** an independent tester, on the real servers: a read-only key of ChirpStack, and an application of The Things Stack that skips payload encryption.

**Cause.** The check only read, and did not read the application's link.

**Fix.** It deletes a queue item that does not exist, which needs the right of an enqueue and changes nothing. It reads `skip_payload_crypto`, and says so if the key may not.
A single device's override of that setting is not read.

**Tests.** `test_chirpstack_check_fails_for_a_read_only_key` and `test_tts_check_fails_if_the_server_skips_payload_encryption`.
