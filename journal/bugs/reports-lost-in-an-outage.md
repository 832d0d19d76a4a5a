# A proof hid the reports that an outage and a takeover had lost

An independent tester showed that a database outage dropped reports from proofs. The first fix kept them in the owner's memory. Its
author noted the rest: if that owner then dies, the reports are gone, and if it loses the ranch, the database ignores them as older than
its successor's. The signed proof then had no incident, or a false silence.

## Cause

Nothing recorded whether the contacts of a period were complete, so a missing record read as "contained".

## Fix

Each owner advances a watermark for each ranch, once a second, after it has written every contact that changes a status. The watermark
names its term of ownership. If another term finds it more than 5 s old, the time between them is stored as a gap. Proofs list a gap as
`unrecorded` for every collar, and claim no silence that depends on it. An overdue watermark counts as a gap in progress, which also
covers a proof that is issued while a backlog is being written.

| Rejected option | Objection |
|---|---|
| Answer 503 to reports during an outage | Neither network server repeats a webhook for long, so the proof would be just as false. |
| Keep the backlog on the node's disk | The disk can be lost too, and the successor's contacts still overtake it. |
| Let the successor note that it took over in an outage | It can die too, and a single node has no successor that saw the outage. |
| One incident for each collar, as after a restore | Tens of thousands of rows would be written during a takeover. |

The first version dated a watermark by its commit. One that had waited through the outage then looked current.

An independent tester found two more defects. A watermark followed a clock that was behind, so the correction made the recorded past a
gap, which erased its silences. It now never falls. And an isolated owner accepts reports although its successor took over without a gap,
so a delayed backlog that newer contacts have overtaken now records one. See [the isolated node that dies](isolated-node-lost-reports.md).

## Cost

One more transaction per node and second. A cluster that was stopped for over 5 s now has that time as `unrecorded`, which is true.

## Tests

`tests/reproductions/test_outage_and_takeover_hide_lost_reports.py` and `tests/storage/test_recording_gaps.py`.
