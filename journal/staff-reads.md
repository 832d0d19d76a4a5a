# The staff's overview and search in a large fleet

## Problem

The overview counted every collar for each request, and always failed at a million. The search ran a regular expression over `collars` and
`periods`. Both must take at most a second at three million.

## The overview

| Option | Verdict |
|---|---|
| One scan of the fleet | At about 5 µs a collar, 15 s. Not built. |
| Counts from the owners' memory | A second copy of the status rules, and a former owner can answer. Not built. |
| Stored summaries, renewed every minute | Nearly a core at all times, although the staff look only at dawn. Not built. |
| **Stored summaries, renewed slowly, and faster while they are read** | The first look can be 15 minutes old, and says so. |

Up to 70,000 collars the same code runs for each request, so Cuesta's overview stays exact. A summary is stored as the JSON that the route
returns, with a small heading by which it is ordered and searched. The console asks for 500 ranches, because all 7,000 are 16 MB.

## The search

| Option | Verdict |
|---|---|
| A trigram index | It needs an extension, and about 30 index entries for each collar in every registration and restore. Not built. |
| A B-tree | It finds no part of an ear tag. |
| **DevEUIs and ear tags packed 48 to a row** | `strpos` scans 30 bytes a collar. The rows are only appended, by a trigger, and give candidates for the unchanged exact query. |

The scan is still linear, but takes 160 ms at three million. Letters outside ASCII are not in the packed form, so a search with
only such letters has every collar as a candidate, and is slow in a large fleet.

## Every read route

`python -m benchmarks.read_routes 6850`, medians of three in ms, at a load average of about 90 on 32 cores. The first run had 67,900 collars, and
already had the packed names.

| Request | Ranch of 430 alone | 67,900 collars, first run | 3,000,500 collars |
|---|---|---|---|
| Overview; its first 500 ranches | 14 | 392 | 386; 108 |
| Search for a whole ear tag; a common part; an absent text | 2 to 8 | 8; 16; 5 | 160; 242; 160 |
| Any of 23 routes of a ranch of 430 | 4 to 27 | 2 to 27 | 3 to 38 |
| Ranch of 55,000: unreachable collars | | 2,622 | 435 |
| A page of 10,000 collars | | 710 | 642 |
| Its counts; 100 herds; gateways | | 219; 505; 126 | 454; 633; 522 |
| `status.csv` | | 4,451 | 5,796 |
| A stream's first message, with a view; without one | | 580; 3,642 | 331; 4,268 |

A filtered list converted every collar to test it. It now groups equal collars in SQL, and applies the rule once to each group. A first
attempt repeated the rule as an SQL filter, and was dropped, because a mistake in it would read as "every collar has confirmed".
A page of 10,000 collars took 354 ms in a quieter run after the change of encoding. `status.csv` remains the worst: it costs what it
shows, at 55 to 100 µs a row, and now has the timeout of a bulk request. The gateways' query looks up each waiting collar by key, so
that its plan can be reused. That is slower than the former join for the ranch of 55,000, all of whose collars wait.

## Two later changes

**`status.csv` did not only cost what it shows.** Listing a ranch of 55,000 in pages of 1,000 took 3.4 s, and in one statement 1.2 s. The probable cause was a merge join, which reads all contacts that precede its page.
With a lookup by key, the pages take 1.3 s too. The export then took 3.7 s at three million collars, of which over half is Python. It is still the slowest read after a first stream.

With 10,000 consoles, the slowest overview took 2.5 s. That run was not traced, and the consoles' scan then kept the primary busy. But each request also started up to 5 s of renewals in the worker that had served it, which serves
edits too. The bulk worker now runs them. The benchmark above has one process, so it cannot show that change's gain.

## A slow read blamed the database

Every timeout was reported as `store_unavailable`. After a read's timeout, the API now runs one barrier for at most 0.4 s. If that succeeds,
the problem is `read_timeout`.
