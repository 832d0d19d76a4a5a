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

The tests render each kind of host, and each refusal.
