# Why an unassigned destination still learns the time of an alert

## Question

Once someone has lost access, an unassigned destination may be theirs. It gets no content, but it is told that there is
an alert, and of which ranch. Whoever reads that address can learn when a ranch has an event, and nothing else, until an
owner assigns or removes it.

## Decision

This stays. The address is as likely the only one of a present farmer, and silence would lose that farmer's escape
alerts. A daily reminder would hide the times, but delay an escape by hours. The manual promises only that the events
are withheld, and the owners see a banner.

## Who can do what

A destination that is named after a person is theirs by default, and ends with their access. Only a manager can add an
unassigned one. Whoever reads it learns the ranch and the time, and can change nothing. An owner ends that by assigning
or removing it. `tests/notifications/test_known_issues.py` has the expected failure.
