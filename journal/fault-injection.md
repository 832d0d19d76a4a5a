# Partitions without root

## Problem

A partition has to drop traffic silently in both directions, between real processes, without privileges.

| Option | Result |
|---|---|
| Packet filter or network namespaces | Not built: they need root, or user namespaces, which many hosts disable. |
| SIGSTOP | A different fault: an isolated primary keeps running and answers clients on its side. |
| One proxy per pair of services | Not built: Patroni, etcd and the hash ring advertise one address to all peers. |
| One proxy per advertised address, which finds the source from the owner of the client's socket | Chosen. |

The proxy is one Python process that every byte crosses, so it is off unless a run needs partitions.

## Finding the source

The first version read `/proc/net/tcp` and listed processes with psutil, in a thread. It passed every test. In
the short chaos scenario on an overloaded 8-core machine, isolating one machine then gave a delivery gap of
26.2 s and a write gap of 39.1 s. The ring was suspected first, but the cause was the proxy: every new
connection on the majority side waited for up to two scans.

| Step, with about 4,000 sockets on the machine (single samples) | Before | After |
|---|---|---|
| Port to socket inode | 21 ms (`/proc/net/tcp`) | 0.3 ms (one `sock_diag` query) |
| Processes of one small tree | 20 ms (psutil reads all of `/proc`) | 0.8 ms with their descriptors (`children` files) |

With both changes and no thread, the same fault gave 3.6 s and 26.9 s, at a load average of 23.
