# nginx cut idle event streams

A stream lasts 30 s, which is also nginx's read timeout. Without an event it was silent for that time, so nginx cut 3,978 of 4,000.

A longer timeout would fix only our own proxy. The stream now sends a comment after each 5 s without an event, which also suits an operator's
proxy, and lets a client detect a dead connection. The test is `tests/reproductions/test_idle_event_stream_is_cut.py`.
