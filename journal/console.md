# The web console

## Map library

The console needs a map with drawing tools from `pip install` alone, with no third-party code in the repository.

| Option | Outcome |
|---|---|
| `XStatic-Leaflet` | Not tried: it packages Leaflet alone, without a drawing plug-in |
| Jupyter and Dash map packages | Not tried: they are built for those frameworks and depend on them |
| `django-leaflet` | Chosen: a maintained 0.6 MB wheel with plain Leaflet and Leaflet.draw files. It installs Django, which is never imported |

On a touch screen, quick taps at different corners counted as a double click and zoomed the map. The first guess,
a late resize of the map, was wrong. Double-click zoom is now off while drawing.

## When the gate may open

A herd's `synced_count` is not enough: it falls while a move is scheduled, and it includes a collar that confirmed
its fence and then lost its storage. The verdict needs both the edit's progress and every collar's own state to
agree, and is withheld whenever the last refresh failed or the page was hidden.

## Load time with 5,000 collars

`python -m benchmarks.console_load` opens the page with an empty cache. On 8 cores with a load average of 10 to 18:

| Change | Effect | Desktop | Throttled phone |
|---|---|---|---|
| First version | 2,298 kB transferred | 2.1 s | 6.6 s |
| gzip at the load balancer | 302 kB | 2.3 s | 6.1 s |
| Labels as icons, one canvas pass per update | 108 layouts became 8; main-thread CPU 0.55 to 0.64 s became 0.51 to 0.53 s | 2.1 s (profiled) | not run |

CPU contention dominated these times, so only the byte and layout counts show the changes reliably.
With 60,000 collars and a year of daily edits stored, at a load average above 30, the medians were 3.1 s and 4.1 s.

## The browser test's clock

The rollout test first ran the simulated fleet at 100 times real time, and failed once on a busy machine. On one
core shared with two busy loops it failed again, at 82 of 121 collars after 240 s: a paced clock does not wait
for the backend. At the default 30 times, under the same contention, the whole test passed in 81 s.
