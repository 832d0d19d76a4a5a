# Deleting a failing destination discarded its alerts

The console said that a wrong address's alerts "are kept and sent again", but offered only to delete it, which dropped them.

**Fix.** A manager changes the address there, with the `PUT` that the command line already used. A deletion gets 409 while any
recipient lacks an event, until it is confirmed, and the access log has the number.

Refusing only for a destination that has failed was rejected: a wrong address looks healthy until its first attempt times out. The
cost is that a script which deletes a working destination just after an event needs the confirmation too.

**Tests.** `tests/notifications/test_recipients.py` and `tests/console/test_access_dialogs.py`.
