# A table of troughs became one area of water

## Symptom

An independent tester imported three troughs with one name. They were saved as a triangle, and a dry paddock between
them got no `no_water`.

## Cause

Rows with one name were always corners.

## Fix

Rows of water are an outline only if they are labelled or closed. Otherwise troughs and a pond look the same, and points
are the safe reading: they claim no water where there is none.

The first fix required numbers as labels. A tester found that corners A to D then became points.

## Cost

A pond whose corners are neither labelled nor closed becomes points on its shore.

## Tests

`tests/geometry/test_paddock_formats.py`.
