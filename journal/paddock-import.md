# Reading farmers' files without trusting them

## Problem

GDAL reads every format that farmers have, but it chooses a driver by content, some drivers open the files or
URLs that the content names, and it reads several defects without an error.

## Options

| Option | Outcome |
|---|---|
| GDAL inside the node | Not built: a parser crash or memory spike would stop fence delivery |
| Our own parsers for all formats | Not built: shapefiles, KML dialects and projections are what GDAL and PROJ do well |
| A subprocess per import, with resource limits and three drivers | Chosen. A one-paddock KML took 0.65 s on a loaded 8-core machine, nearly all of it start-up |

GeoJSON and CSV use the standard library inside the same subprocess. That keeps a linked `crs` away from GDAL
and gives errors with line numbers.

## What the tests found

- Checking the XML root element is not enough to select a driver. A valid KML file with `<OGRVRTDataSource>` in
  a comment failed to open with all drivers enabled, and imported correctly with the others in `GDAL_SKIP`.
  GDAL has only a deny list, so the list is computed from the installed drivers.
- A `.shp` file that lacked its last 8 bytes imported without an error. Its length is now compared with its header.
- Shapefiles reverse the winding, so one paddock gave different fences in different formats. Imports are now
  counterclockwise.
- Corner rows were grouped by exact name, so `NORTH` split from `North`; and a blank name could have joined the
  paddock above. Names are now compared after case folding and Unicode normalisation, and blank names are
  accepted only where no name is repeated, as with merged cells.

KML tuples joined by commas are refused even where GDAL reads them correctly: six numbers can be two positions
with altitudes or three without.

## KML and GPX without GDAL

GDAL's KML driver dropped the second ring of an `innerBoundaryIs` and returned an image overlay as a polygon, both without an
error. The XML was already parsed once to check its coordinates, so lxml now reads both formats. It recovers from namespace
errors only, because any other recovery can drop content. GDAL keeps shapefiles and GeoPackage.

## Approval by digest

A stored preview would need a table, expiry and backup. Instead a save reads the file again and compares digests, so any
node can answer it. That doubles the time of an approved import. A collar list's preview runs the real registration and rolls
it back, so it cannot disagree with the save, but it holds its ranches' locks meanwhile.

## Real files

55 farm, paddock and field files were chosen by name from public repositories before any was imported; some are small
demonstration files. A hash of the repository's name held out 24. One of the others has no coordinate system. Each result
was compared with another reader: GDAL for KML and GeoJSON, pyshp for shapefiles, and SQLite for GeoPackage. Both sides use
PROJ and GEOS.

| | Files | No feature left out | Paddocks | Holes | Outside the other reading |
|---|---|---|---|---|---|
| Tuning | 30 | 27 | 1,168 | 203 | 0 |
| Held out | 24 | 22 | 1,803 | 120 | 0 |

That is 91%, against a target of 95%. Open lines, empty features and sliver parts of imported features do not count as
left out. One file exceeds 16 MiB. One needs 615 repairs, which took 16 to 19 s on an idle machine and timed out on a
loaded one. One has a feature of 2 m². Two have an unnamed polygon inside a paddock, which is skipped and offered as an
exclusion zone; importing those as paddocks would raise the figure to 94%, but would also save ponds as paddocks.

Tuning added GeoJSON that is assigned to a JavaScript variable, and kept an inner polygon that repeats its neighbour's name.
Rewritten samples showed that no-break spaces stayed in ear tags, and that a corner row with a mistyped name could become
a skipped point; it is now unusable.
