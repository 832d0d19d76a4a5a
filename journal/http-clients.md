# The clients of the enqueue path

## Problem

With deduplicated uplinks and no downlink limit, nearly every uplink causes an enqueue. `pyreqwest` needed four workarounds:
three for a cancellation that it loses when the response arrives at the same time, and one for a native thread that aborts
the process at exit. Nobody had measured `grpc.aio`.

## Measurements

CPU of the calling process per request, threads included, against the simulator's queue API. Three batches of 800, on an
8-core machine with a load average of 11.

| Client | One at a time, µs | Eight at a time, µs |
|---|---|---|
| aiohttp | 306 to 328 | 173 to 210 |
| pyreqwest | 117 to 132 | 99 to 102 |
| `network/http1.py`, on httptools (chosen) | 49 to 55 | 38 to 43 |
| grpclib | 789 to 819 | 573 to 624 |
| grpc.aio | 442 to 495 | 301 to 324 |
| `network/grpc_client.py`, on hpack (chosen; a later run, in which grpc.aio took 463 to 517 and 381 to 394) | 135 to 156 | 104 to 115 |

The wrong guess was that the gRPC client would cost as little as the HTTP one. It costs three times as much, probably
because headers, message and trailers wake it separately.

ChirpStack also accepts gRPC-Web over HTTP/1.1, which would have needed no HTTP/2 code. It was rejected without a
measurement: a proxy that passes only gRPC works with release 0.1.0, and would have stopped working. The new client is tested
against grpcio's server and nginx. It has not been run against ChirpStack itself.

## Where pyreqwest stays

| User | Decision |
|---|---|
| Enqueues, forwarding, heartbeats | Replaced, with the workaround in periodic tasks |
| The supervisor's probes | Replaced, with their workaround: speed does not matter there |
| The API client, and so every command | Kept, with two workarounds. Importing it and building a client takes 10 to 11 ms of CPU, against 253 to 266 for importing aiohttp and 277 to 284 for httpx with a client. It also needs proxies and gzip, which `http1.py` lacks. |
| The simulator's webhook sender | Kept: it has no workaround, and the process has loaded it for the API client |

## Measured again behind the ingress

The plan was to delete `network/` with the old ingress. Forwarding and heartbeats no longer use it. For the queue APIs,
`benchmarks/load/library_node.py` puts pyreqwest and grpc.aio in its place. These are two alternating runs of each, at
1,100 uplinks a second on three cores, at `7f1eb83`.

| Server | Clients | Cores of the nodes | Enqueue p99, ms | With a node down, ms |
|---|---|---|---|---|
| The Things Stack | `network/` | 1.0, 1.0 | 30, 35 | 27, 31 |
| | pyreqwest | 1.0, 1.1 | 53, 49 | 43, 31 |
| ChirpStack | `network/` | 1.4, 1.4 | 117, 149 | 46, 68 |
| | grpc.aio | 1.7, 1.7 | 291, 279 | 115, 133 |

Both miss the target of 20 ms on this machine, and the libraries miss it by more, so `network/` stays.
