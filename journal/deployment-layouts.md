# Describing a large deployment

## Problem

`cuesta deploy` rendered three equal hosts, and added hosts with one node each. Three million collars need several nodes on a host, separate database hosts, and several ingress processes.

## Decisions

| Question | Decision |
|---|---|
| Flags or a file? | `hosts.toml`. Addresses as arguments become the same inventory, and a test shows that both render the same files. |
| Should services use host names? | No. etcd must listen on an address, nginx resolves only at its start, and `pg_hba.conf` would need reverse DNS. The rendering resolves each name, so a DNS outage affects nothing. |
| A template unit for the nodes? | A unit for each, with its port in the command. They share one environment file, so adding a node restarts no other. |
| Size the database at the rendering or on the host? | At the installation, from the machine itself, so that it also works without the file. The declared sizes only let the rendering refuse a layout. The cache's quarter of the memory is PostgreSQL's usual advice, and was not measured. |
| Where does `check` run? | On each kind of host. Giving one host every secret would have undone their separation. |

A host with only a database has no fleet key, by which an installation recognized another deployment's directory. The manifest now has a digest for that.

## Checks

The tests render each kind of host, and each refusal. `python -m benchmarks.production_hosts --only layouts --collars 3000 --rate 100` ran once under systemd, on a machine that was three times overloaded:

| Step | Duration, s | Longest gap between saved edits, s |
|---|---|---|
| From three equal hosts to four with ten nodes | 97 | 5.6 |
| The primary's host loses power | 58 | 16.0 |
| Back to three hosts, one of them without a node | 75 | 4.4 |

`cuesta deploy check` passed on every host after each change, and P1 and P3 held for 7,351 edits. Of 73,137 webhooks, 994 got 503 during the failover, and 353 during the two changes; those were not traced.
The upgrade from 0.4.2 (`--only upgrade`) passed in the same way, with P1 and P3 held for 5,900 edits. Its 9,569 refused webhooks fall in the partition of the last old host, and in the exclusive migration.

`--only own-database --collars 6000 --rate 200` installed three hosts on a separate PostgreSQL 18, with `sslmode=verify-full`, a private authority and a role that only owns its database. It needed no change of the product.
The longest gap between saved edits was 8.1 s for a restart of that server, and 3.5 s for a host's loss of power. P1 and P3 held for 1,618 edits, and 2 of 30,544 webhooks got 503. The server had no standby, which
`cuesta deploy check` is expected to report. No managed service, and no failover of such a server, was tested.
