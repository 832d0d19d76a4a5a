# The web console

## Map library

The console needs a map with drawing tools from `pip install` alone, with no third-party code in the repository.

| Option | Outcome |
|---|---|
| `XStatic-Leaflet` | Chosen now: Leaflet 1.9.3 alone, with no dependency, last built in February 2026 |
| Jupyter and Dash map packages | Not tried: they are built for those frameworks and depend on them |
| `django-leaflet` | Chosen at first: a maintained 0.6 MB wheel with plain Leaflet and Leaflet.draw files. It installs Django, which is never imported |

Leaflet.draw had to go in any case. Its handles are markers, so a press takes the topmost of those that overlap: on a
32-corner fence on a phone, 6 of 10 drags took a midpoint and added a corner. The console's own handles take the nearest,
and an edge under 88 px has no midpoint. In the test, 10 of 10 drags that start 6 px off a corner move that corner.

On a touch screen, quick taps at different corners counted as a double click and zoomed the map. The first guess,
a late resize of the map, was wrong. Double-click zoom is now off while drawing.

## When the gate may open

The console first derived the verdict from the edit's progress and each collar's state. That was a second copy of the
plan rules, and 28 of 315 verdicts were false after a pen, its undo and a scheduled move. It now shows the API's
`readiness`, and decides only whether that is fresh. Waiting for a request to fail left a green verdict for 16 s, so data
now expires 4.5 s after it was requested. The price is that a link with over 2.5 s per poll shows "Status unknown" between polls.

## One review for every operation

The first console had a dialog with fixed text for each action, and sent `expected_version`. Its texts could not name a
result, and a conflict ended in the API's message. Now every operation is a dry run whose change set is shown and whose
digest is sent with the save. A conflict repeats the dry run, so the form or drawing behind it stays as it was.

| Question | Options | Choice |
|---|---|---|
| A colleague changes a plan that is being edited | Refuse; overwrite and list their moves as dropped; merge | Merge by edit id, then review again. Overwriting is announced, but a hurried tap would still drop their moves |
| The emergency release | The same review; none | None: a dry run adds a round trip, and its digest would let a colleague's edit refuse the release |
| A second tap lands on the confirmation | Move the button; delay it | Disabled for 0.8 s. Its position depends on the language and the content |
| Text for a refusal | Translate `detail` on the server; word each `code` in the console | The console. `detail` names fields, as programs need. Problems gained `parameters` |
| Signing out other tabs | `BroadcastChannel`; a generation in `localStorage` | The generation, which also reaches a tab that was unloaded at the time |

Only the chosen options were built.

## What the screenshots showed

Tests passed with each of these. Paddock names covered animals, plan numbers covered paddock names, and a herd's label
lay in the neighbouring paddock. The prompt for an empty ranch showed while any ranch was loading. Only the benchmark's
ranch showed that 50 herd labels hid the whole map of a phone, and that a tile broke "1,705" over two lines. Labels are now
placed by priority and omitted where they would overlap.

## The browser test's clock

The rollout test first ran the simulated fleet at 100 times real time, and failed once on a busy machine. On one
core shared with two busy loops it failed again, at 82 of 121 collars after 240 s: a paced clock does not wait
for the backend. At the default 30 times, under the same contention, the whole test passed in 81 s.
