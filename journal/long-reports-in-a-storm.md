# Why protocol 3 is slower in a storm

## Problem

On the cluster, `storm` takes 20 to 27 minutes with signed groups, where shared keys took 15 ([figures](dawn-with-signed-groups.md)). The tuning runs had shown 16 and 17,
on half of the cells. In process with all six cells, five seeds give 17.5 to 30, so the cause is the sample of cells and seeds, and not the cluster.

## Options

Each entry is the p99 in minutes, and the last collar's, from one run in process with `collar.group_fraction=1` and `warmup_s=7200`. The variants are prototypes that patch the
reference collar. **None is in the product yet.** A *bare receipt* is the untagged active receipt field of 8 bytes, in place of a whole report of 19.

| Variant | Seed 1 | Seed 2 | Seed 3 | Seed 4 | Seed 5 |
|---|---|---|---|---|---|
| As it is | 21.4; 112 | 17.5; 78 | 25.6; 940 | 25.4; 143 | 30.2; 90 |
| Twelve reports with receipts instead of six | 20.8; 127 | 17.5; 75 | | | |
| The first four as bare receipts | 19.2; 92 | 17.2; 75 | | | |
| The same, with protocol 2's shorter slots | 16.6; 51 | 15.6; 71 | 21.1; 96 | 20.1; 85 | 33.1; 75 |
| Only the first as a bare receipt, with the shorter slots | 44.0; 169 | 40.6; 153 | | | |
| Only the shorter slots | 92.6; 282 | 97.0; 748 | | | |

The guess was that more repetitions would save lost receipts. They gain nothing. Shorter slots gain up to a fifth, but only if *every* report of a burst fits one, and seed 5 gains nothing.

## What the last collars did

These are the uplinks of the slowest collar in each of the six cells of seed 3.

- **Three never joined a group.** The capabilities travel only in the report of 40 bytes after a boot. Of their 33 such reports, gateways heard one, against about a third of their 13-byte
  reports. Each request for the state made the collar send three more of 40 bytes. Two further collars joined late for the same reason.
- **Members went unheard for a long time**, one for over 50 reports in a row, although it received group frames. The probable cause is two bursts that overlap in every cycle, because a
  cell's idle bursts need more than the 300 s that exist. It was not confirmed.

## Next

[Compact groups](compact-groups.md) has what became of these.

1. A tagged receipt of 13 bytes, whose version follows from the status digest, so that the shorter slots can return.
2. At SF11 and SF12, one detail for each report instead of all, with the capabilities first.
3. A member that is not heard must change its slot or channel relative to other groups.
