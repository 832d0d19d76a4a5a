# The archive was not encrypted under the fleet key of `settings.env`

An independent tester set `CUESTA_FLEET_KEY` there, as for collars that already have keys. The nodes used it, but the recovery key came
from the unused one in `secrets.json`. With only the real key kept, the archive could not be decrypted. The manual's `cuesta backup`
failed too, because `generated.env` had the unused key.

Rendering now applies that setting first. Refusing it, as a rotation does, would have made the operator overwrite the only key of the
existing archive. That key therefore stays on the hosts, for decryption alone. After the next base backup, the fleet key suffices.
An independent reviewer found that the timeline histories never expire, so each base backup now encrypts them again.

The tests are `test_fleet_key_of_the_settings_encrypts_the_archive` and `test_object_under_a_former_recovery_key_stays_readable`.
