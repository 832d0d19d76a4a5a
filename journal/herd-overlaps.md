# Finding the herds that a fence overlaps

## Problem

A fence on a neighbour's herd must be warned of, among 7,000 ranches, within an edit's 20 ms. Two herds of a ranch often follow each other through the same
paddocks, so the time matters as much as the land.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A bounding box for each ranch | Neighbours' boxes always intersect, so each edit would read their whole plans. |
| A spatial index on `edits` | It has every fence of the past: hundreds for each paddock. |
| A row for each step of each cohort | A herd with 64 pens would rewrite 2,000 rows for each edit. |
| A row for each due or pending fence of a herd, in a GiST index of outline and time | Chosen. PostgreSQL's own `polygon` and ranges need no extension. |

A trigger on the herd's moves keeps the rows, so no operation can forget them, and the migration fills the table with the same function. The first
version had a row for each move, and broke a test that bounds the rows of a plan. Consecutive moves to one fence now share a row.

The index also returns fences that only touch, or that lie in an exclusion zone, so Python decides on at most 32 candidates.

## Cost

Medians of 60 edits with 24 corners, with 140,000 rows in the index, on a busy machine:

| Step | Time | CPU time of the node |
|---|---|---|
| The search, with no candidate | 0.6 ms | 0.3 ms |
| The search, with one adjoining fence | 2.4 ms | 1.6 ms |
| The trigger, for one new row | 0.5 ms | |
| The search and the trigger, for a plan of 365 moves | 10 to 25 ms, and 23 ms | 3 ms |

## What the warning reveals

It says only that some herd of another ranch has that land at some time of the move. Repeated dry runs can narrow that down, which no warning of this kind can
prevent. It never has a name, a count, a time or an outline. A herd does not list it as a lasting risk, because its views would then depend on other ranches' revisions.
