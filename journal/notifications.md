# Notifications

**Problem.** Nothing reached a farmer who was not looking at the console. An escape must arrive within 60 s of its uplink,
also when the node that sends it dies, and a dead gateway must not send one message for each of its 140 collars.

## Where undelivered messages are kept

| Option | Outcome |
|---|---|
| An outbox row for each event and destination | Not built. A late herd writes 110 events, so this multiplies rows, and every producer of events would need to know the destinations. |
| The ranch's owner sends | Not built. Ownership is deliberately not exclusive, and the owner's process answers webhooks. |
| A cursor per destination in the existing event log, under a lease | Chosen. Sequence numbers already become visible in order, so one integer is the whole state. |

The lease is 20 s and a send times out after 15 s. The worst case for an escape is the 10 s between messages, one
expired lease and two polls of 1 s: 32 s. A 60 s lease would have missed the target.

The escape itself was the weak link: it was written with the periodic batch of positions, so a node killed after its 2xx
lost it until the next uplink, 300 s later. The start of an escape is now committed before the webhook is answered.

Apprise sends to email, push and chat. Loading it and its plugins took 0.65 s, with the process at 57 MB, so it is
imported on first use, in the bulk API worker and never in the process that answers webhooks.

**Wrong guess.** The first design showed farmers each destination's URL in Apprise's masked form. That form keeps an ntfy
topic, which is the credential, so no response contains any part of a URL.

A test message goes through the same cursor and not through the API request. It then tests the real path, is limited to
one in 10 s, and the generated requests of the API tests cannot make a server contact anything.

## One message for a dead gateway

Suppressing `collar_silent` while the gateway is down is not enough: when the gateway returns, its collars are still
unheard for up to a report interval, and would all be announced. So a collar's silence starts a 15-minute timer only once
it is 15 minutes old and its gateway has been heard in that time. A failure at time T can start timers from T + 10 min,
and cancels them at T + 15 min, before any is due. The cost: the only collar of a gateway is reported as a dead gateway.
