# Changing the schema while nodes serve

## Problem

A migration [waited until every earlier node had stopped](upgrade.md), so each upgrade had a time without any node. With 20 nodes on several hosts, the last old host would also carry the whole fleet.

## Options

| Option | Verdict |
|---|---|
| *Expand* and *contract* migrations; a background task contracts once the last old node has gone. | Each release must work on two schemas, and a skipped release needs a rule of its own. |
| A flag for "compatible" in `schema_migrations` | It does not say with which release, so skipping one would break its nodes. |
| A migration's name has the lowest schema number that survives it, and a node registers its own number. | Chosen. One comparison covers additions, removals a release later, skipped releases and rollbacks. An old node can read it from the id alone. |

A node checks the schema again after its first registration, because no migration waits for it before that.

## What this release needed

- The peers' path had a digest of all migrations. It now omits the compatible ones.
- PostgreSQL refuses a cached statement whose result gains a column. That is now a 503, after which the connection's cache is empty.
- A migration that waits for a backup would block every statement behind it. It gives up after 200 ms, and tries again.

## Checks

`tests/node/test_rolling_upgrade.py` adds a column to every table beside a serving node, delivers through both releases, restarts the old one, and rolls the new one back. The tests of the API, plans, storage and
notifications also ran once on a schema with such columns, to find any statement that depends on their number: none does.

No later release exists, so the check cannot cover a change of the messages between nodes.
