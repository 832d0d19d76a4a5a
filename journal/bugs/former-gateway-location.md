# A ranch saw where its former gateway had moved

An independent tester moved a gateway to another ranch. The first ranch's list showed the new location, which reveals where the
second keeps its cattle. A link to a gateway lasts 30 days, and the list read the location from the gateway itself.

Each link now records the location at its last contact. A ranch sees the present location only within 15 minutes of a contact, and
otherwise the recorded one. Hiding it altogether would have removed a silent gateway from the map just when a farmer looks for it.

The test is `test_a_ranch_does_not_see_where_its_former_gateway_has_moved` in `tests/api/test_devices.py`.
