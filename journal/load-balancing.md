# Reaching a surviving load balancer

Release 0.3.0 replaced how webhooks reach their owner: see `ingress.md` and `placement.md`.

## Problem

Each machine has a load balancer, but a network server takes one webhook URL, and ChirpStack never retries.

| Option | Result |
|---|---|
| Floating address (VRRP) | Not built: it needs a shared layer 2 network and privileges, so no test here could cover it. |
| One DNS name with three addresses | Documented for browsers and hosted network servers. A silent host costs a connect timeout, which is longer than a receive window. |
| A fourth nginx on the network server's host | Chosen for webhooks. It fails only together with its one client, and uses the same template. |
| A list of URLs in the client | Chosen for the command line and the Python client. |

## Retries

nginx marks a node as failed after one error, so that a paused node delays few webhooks. When all nodes are
marked, requests go to a second upstream without failure accounting. The first version shared that fallback
with API requests, which never repeat a POST; a test then got 503 for a webhook although one node had
recovered. Webhooks now have their own fallback.
