# TLS between load balancers and nodes

Release 0.3.0 replaced how webhooks reach their owner: see `ingress.md` and `placement.md`.

## Problem

The first run of `benchmarks.production_hosts` on a busy machine kept every promise, but answered only 172 of 1,100
webhooks a second. The nodes were healthy. The network server's nginx logged timeouts while connecting and handshaking,
for minutes. A shortage of CPU was the first guess, and was only the trigger: `proxy_connect_timeout` includes the
handshake, one worker cannot finish 3,072 handshakes in 1 s, and each failure is retried on a new connection.

## Experiment

The template, three mock TLS nodes that answer in 5 ms, and 3,300 webhooks/s from a cold start. The nodes were paused
from 3 to 9 s. One run each, on a shared 8-core machine at a load average of about 11.

| Webhooks in progress | Connect timeout | Successes per second, in intervals of 3 s |
|---|---|---|
| 3,072 | 1 s | 257, 11, 0, 181, 7, 188, 75, 172, 617 |
| 3,072 | 10 s | 1,101, 717, 0, 29, 457, 4,547, 3,299, 3,298, 3,299 |
| 1,024 | 2.5 s | 3,290, 0, 0, 2,050, 3,302, 3,299, 3,299, 3,299, 3,302 |
| 1,024 | 5 s (chosen) | 3,291, 0, 0, 2,403, 3,299, 3,300, 3,300, 3,300, 3,299 |

5 s leaves more reserve on a slow host. A silent node is still detected in 2.5 s on its pooled connections. Rates above
3,300 a second were not tried with TLS.

## API requests

They kept the connect timeout of 1 s, and share the webhooks' list of failed nodes. A rolling restart on overloaded hosts then
logged handshake timeouts for a minute. One run of `benchmarks.production_hosts` each; the loads differ, so this is not a
controlled comparison.

| Connect timeout | Load average on 8 cores | Write gap of a token rotation | Of the primary's silent power loss |
|---|---|---|---|
| 1 s | About 31 | 63.2 s | 18.7 s |
| 5 s | About 13 | 3.9 s | 37.1 s, of which the database took 19 |
| 2.5 s (chosen) | No other work | 0.5 s | 18.7 s |

## A step from idle

With `cuesta bench --tls`, four nodes that went from idle to 4,000 uplinks a second had a p99 of 1.5 s for three seconds. Each
webhook in progress needs its own connection, and a handshake costs as much as three uplinks, so the backlog grows until the
connections suffice. At 1,100 a second on three nodes, the p99 of the whole run was the same as without TLS.

| 800 consecutive requests through nginx, each on a new connection | Server and client, µs | nginx, µs |
|---|---|---|
| For comparison: one connection | 47 | 50 |
| TLS 1.3, not resumed | 1,835 | 1,925 |
| TLS 1.3, resumed (kept) | 1,337 | 1,225 |
| The same, with only X25519 | 1,147 | 912 |
| TLS 1.2, resumed | 651 | 550 |

TLS 1.2 would halve the cost, but its resumed sessions have no new key exchange, and a node never replaces its ticket key.

A million collars with TLS refused 3.6% after the step, and then nothing until a node was killed. With packets of 1,500 bytes, on a
host that withheld 147 s of CPU time, the same fleet collapsed in its fifth second, to 1,692 of 18,000 uplinks a second. Nodes spent
5 ms per answered uplink. The run was not profiled; a timeout closes a connection, so its retry probably needs a new handshake.
