# An edit that the backend had issued by itself could not be read

The model-based test read the edit of an `edit_complete` event, and got 404. When the backend reissues the plan of a collar
that has no due fence, it saves a removal. That edit has a change id but no record of a change, and the route required one.

The route now answers without `changes`, as for an edit of release 0.1.0. That also covers the edits that are already stored.

`tests/model/sequences/automatic-edit-22000041.jsonl` shows it.
