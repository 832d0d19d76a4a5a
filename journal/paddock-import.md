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
