# Network server adapters

## One queue item id per ChirpStack device

A collar must have at most one queued item, but ChirpStack's flush and insert are separate statements. Measured on
ChirpStack 4.20.2:

| Item id | Items queued after 3 concurrent updates, 40 trials | Item replaced before its transmit acknowledgement, 2 trials |
|---|---|---|
| Chosen by the server | More than one in 36 | No `txack`, and the collar discards the next downlink |
| Fixed per device (chosen) | One in all 40 | `txack`, and the next downlink is received |

The cost is that a replacement in that short interval is deleted unsent, which the next uplink repairs without wasted
airtime. Wrong guess: the loser of a race gets INTERNAL, not ALREADY_EXISTS. INTERNAL first counted as an outage, so races
could have opened the circuit breaker.

## A circuit breaker without a timer

Pausing for `Retry-After` was rejected without a measurement. The Things Stack can limit per device, so one collar would
pause a whole server, and every second of a pause after recovery loses receive windows. The open breaker instead admits one
update at a time, and closes on the first success.

## Parsing

CPU time for one real uplink with one gateway, best of 25 batches on one core of a busy AMD EPYC:

| Parser | Bytes | µs |
|---|---|---|
| Lower bound: msgspec skips every field | 835 | 0.9 |
| `json.loads` alone, without validation | 835 | 8.5 |
| The Things Stack, validated structs | 1,136 | 5.5 |
| The same with the webhook's field mask (chosen) | 835 | 3.2 |
| ChirpStack JSON (chosen) | 900 | 3.7 |
| ChirpStack Protobuf | 370 | 8.7 |

Protobuf is slower here because its fields are read one by one in Python and then validated by the same structs. So `setup`
registers JSON.

## Sharing a device's queue

Release 0.1.0 replaced the whole queue, which deleted other services' downlinks. The rules below come from the source of The
Things Stack (`24f72ab29`) and ChirpStack 4.20.2. They were tested against stand-ins, not against the real servers.

| Question | Answer |
|---|---|
| How is one item removed? | ChirpStack has `DeleteQueueItem`. The Things Stack can only list and replace, and it accepts listed items back as they are (`CleanDownlinks`). |
| Listing needs `RIGHT_APPLICATION_TRAFFIC_READ`, which the old manual did not ask for | Such a key still pushes, and the update is reported as failed. Falling back to a replacement would delete other items. |
| Must every enqueue list the queue? | No. After a sent event the backend has no item there, and one push suffices. |
| Never rewrite a queue that holds another service's item? | Rejected: the superseded fragment would be sent, with no airtime reserved for it. |

Listing and replacing raced with other services' pushes; [shared-device-queue.md](shared-device-queue.md) has the repair.

An update can now be several requests, so those of one device are serialized. Only the newest waiting one is kept.

## Rate limits and slow servers

Pushes and replacements are limited per application and method (`DownlinkQueueRequest.RateLimitKey`), so a 429 opens only that
application's breaker. `X-Rate-Limit-Retry` is rounded down to seconds, so it is 0 for any limit above 60 a minute, and commands
add half a second to it.

The 1 s timeout made every call to a 2 s server fail, and the open breaker then allowed one at a time. The timeout is now that
of the receive windows. The webhook no longer waits for all of it, because the load balancer would mark the node as failed.
