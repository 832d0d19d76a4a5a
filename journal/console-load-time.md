# The console's load time

## The first console, with 5,000 collars

`python -m benchmarks.console_load` opens the page with an empty cache. On 8 cores with a load average of 10 to 18:

| Change | Effect | Desktop | Throttled phone |
|---|---|---|---|
| First version | 2,298 kB transferred | 2.1 s | 6.6 s |
| gzip at the load balancer | 302 kB | 2.3 s | 6.1 s |
| Labels as icons, one canvas pass per update | 108 layouts became 8; main-thread CPU 0.55 to 0.64 s became 0.51 to 0.53 s | 2.1 s (profiled) | not run |

CPU contention dominated these times, so only the byte and layout counts show the changes reliably.
With 60,000 collars and a year of daily edits stored, at a load average above 30, the medians were 3.1 s and 4.1 s.

## Twice as many modules

With the plan, animals and cooperative pages, a first visit made 81 requests for static files. Over HTTP/1.1 that is 14
round trips on six connections, and the 2.8 MB of collars (170 kB compressed) were requested only afterwards. Times on
the shared 8-core machine varied from 2.2 to 3.4 s for one page, so these are from 32 quiet cores: medians of three, with
an empty cache, on the throttled phone.

| Change | History | Herds | Plan | Animals | Dawn |
|---|---|---|---|---|---|
| All modules preloaded | 3 days | 2.86 s | 3.00 s | 2.83 s | 2.95 s |
| Collars requested beside the modules; overlapping labels and symbols omitted; gateways inside the dawn response | 3 days | 2.23 s | 2.37 s | 2.13 s | 2.31 s |
| Views on demand (45 requests); the dawn also requested early | 365 days | 1.97 s | 2.12 s | 1.99 s | 2.08 s |
| The same on a later visit, with immutable files cached | 365 days | 1.76 s | 1.81 s | 1.76 s | 1.91 s |

The changes within a row were not timed separately. The last two rows are from another machine than the first two.

A filled cache was expected to save most of a second, and saved 0.2 to 0.3 s: the modules had been loading while the
slowest API request ran anyway. That request, and parsing and drawing its result, are what is left. Showing the herds before
the collars arrive is untried.

A bundler would remove most requests, but needs a build step or a compiled dependency, and was not tried. Loading views on
demand has a cost: a browser does not retry a failed import, so a view that fails in the first seconds needs a reload,
which the page offers. The other views are therefore fetched 0.5 s after the first has opened.

## Sequential requests

A waterfall of the herd page showed four levels of view imports, the identity request after all modules, and a second request
for collar changes after the prefetched one. A profile showed each shape being projected for the ranch and again for the herd.

| Change, each row on another machine | Herds | A herd | Plan | Animals | Dawn | Median of all pages | Pages over 2 s |
|---|---|---|---|---|---|---|---|
| Before | 1.97 s | 2.12 s | 2.12 s | 1.99 s | 2.08 s | 1.90 s | 4 of 12 |
| A view's imports preloaded together; identity prefetched; shapes projected once | 1.75 s | 1.47 s | 2.05 s | 1.61 s | 1.57 s | 1.56 s | 1 of 13 |
| No second request for collars; the plan opens on its herd | 1.62 s | 2.21 s | 1.98 s | 2.39 s | 1.72 s | 1.64 s | 3 of 13 |

The last change shows no gain. That machine's speed varied during the run: opening the animals from the start page, which the change does not
touch, took 281 ms on the desktop against 104 before. The profile has the browser idle for a tenth of the time, so what is left is CPU time:
parsing 2.8 MB of collars, layout and drawing.

## A view that arrives after its page

Loading views on demand let a module arrive after the user had left its page. The view then opened on a removed Leaflet map, threw, and
polled for ever. A browser test met it only when the dawn's data arrived before its modules. A closed page now opens no view, and its map is
detached instead of removed, so a late device location or error response is harmless too. The browser tests also passed with random delays of up to
0.3 s on every view module, and of up to 0.6 s on every API response.
