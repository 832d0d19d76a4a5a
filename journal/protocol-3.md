# The wire format of protocol 3

## Problem

Groups made dawn seven times as fast as unicast, and were off, because [one stolen collar could give its group a fence](group-key-forgery.md). Stock
LoRaWAN stacks would have rejected their frame counters. The backend [guessed the order of reports](undecidable-order.md) from clocks and frame counters, and
the animals' records needed counts that no report had. Firmware is hard to replace, so one revision had to carry all of it.

Unless a figure is called measured, it is a calculation from the format.

## What authorizes a group's fence

| Option | Bytes for each body | Assessment |
|---|---|---|
| **Ed25519** | 64 | Standard, deterministic, and in `cryptography`, OpenSSL and Monocypher. Signing takes 41 µs (measured). A new owner signs the same bytes, so it continues a transfer. |
| ECDSA on P-256 | 64 | In more secure elements, but deterministic only with RFC 6979, which not every library build has. |
| Schnorr on jq255e, or BLS | 48 | No standard, or seconds on a Cortex-M4. It would save a fragment for about 40% of dawn's fences. |
| **A tag for each member** | 4 each | Shorter below 16 members, and it needs no public key. It is the collar's ordinary checksum, so it adds almost no firmware. |
| Half of a Schnorr signature sent ahead | 32 | A nonce that two owners or a restore use twice reveals the signing key. |

The signature covers what the body decodes to, as the checksum always has. Signing the encoded bytes looked simpler, and is wrong: a 16-bit reference to
a library fence could then name another fence in one member. `test_signature_covers_the_fence_that_a_reference_names` builds such a pair.

The membership id is derived from the group's random key, so the set-up needs no bytes for it and stays one downlink of 46 bytes. It has no member count, so
members can be added later.

## Dividing a message

A group's message no longer shares fragments with unicast. That was the old design's economy, and it is how a forged fragment displaced a real transfer.

With separate buffers, the fragments could be erasure coded. The table is from a model of 32 members with independent losses and two windows a round, 2,000 runs
for each entry. The plain scheduler knows exactly which fragments each member holds, and sends the one that most lack.

| Fragments | Loss | Plain: frames; rounds until the last member | Reed-Solomon |
|---|---|---|---|
| 3 | 2% | 4.5; 3.04 | 4.5; 3.04 |
| 3 | 10% | 6.9; 3.70 | 6.6; 3.63 |
| 3 | 30% | 11.8; 6.15 | 9.2; 4.95 |
| 4 | 30% | 15.6; 8.06 | 11.9; 6.30 |

**The guess was that coding would matter at 10% loss. It does not**, because the second window already repairs most losses. It was kept for the hard mornings, where it
saves a fifth of the frames and rounds, and because the plain column assumes knowledge that a storm hides: a third of those uplinks collide. A coded sender needs to
know nothing but that someone is still receiving, and a report needs a count instead of a bitmap. The decoder is one Lagrange interpolation.

The header has a 12-bit message id instead of the version. One version can have several messages, for different members or encodings, and their fragments must not mix.
Members are named once, in the message. Where that would make many other members poll for nothing, each frame can be addressed too, for 2 to 17 bytes.

## A thief can cost only time

The first draft let a thief keep a herd on the 30 s interval for ever, and so drain its batteries. An expiry does not help, because the thief sends a new fragment.
The credit limits forged frames to doubling a collar's reports. The draft also left receipts out of reports during a group transfer, to save 4 bytes. A thief could
then have hidden every receipt, so pending receipts now come first.

## Frame counters

Stock stacks take a session's first 16-bit counter as the whole value.

| Option | Assessment |
|---|---|
| Counters reserved in the database | No new keys. But a standby's block lies below the owner's, which The Things Stack refuses, and a restore reuses counters. |
| The server assigns them | Only on The Things Stack, and it would hold the application key. |
| **Counters from the time, and new session keys every 34 hours** | No state, and an outsider's replay fails. It costs one device update for each group and period on The Things Stack, and allows four senders. |

## Reports

Measured sizes in bytes, for a fenced collar unless stated:

| | Protocol 2 | Protocol 3 |
|---|---|---|
| Idle | 7, or 9 in a group | 11 |
| Idle, without a fence or outside it | 14 or 10 | 13 |
| With a receipt | 11, twelve times | 19, six times |
| Periodic | 18, every 24 minutes | About 30, every hour |
| After boot | 18, three times | 44, three times |
| CPU time to read an idle report | 3.2 µs | 8.9 µs, with the tag |

A tag, a counter and a position take 72 of the 88 bits that US915's slowest rate allows. The version, the label and the escape count need over 40 more.

| Option | Assessment |
|---|---|
| 14 bytes where the rate permits | 9% more airtime for every report. Groups already took 1.19 times unicast's energy, and the limit is 1.3. |
| A tag of 24 bits | Forged webhooks would hit one within hours. |
| The tag covers the status, which is not sent | A backend with an outdated status could not tell a real report from a forged one, so it could not safely ask. |
| **A digest of the status, under a tag of its own** | The report is authentic whatever the backend knows. A wrong status matches once in 32,768, and only after three lost reports. It is also the test for a fast path: an equal digest means that only the position is new. |

The first version sent a whole report of 19 bytes whenever there was no offset, on the guess that collars nearly always have a fence. In `dawn`, two thirds of all reports
are from collars without one, and radio energy was 1.38 times unicast's (2,000 collars, seed 21). The wide brief has the position's low bits instead, and its tag covers the rest.

Bursts first kept protocol 2's slots, on the guess that neighbours in a burst use different channels. At SF11 and SF12 a report with a receipt is longer than such a slot, and
on three channels every receipt then collided with its neighbour's: the p99 of `storm` was 96 minutes, and 27 with longer slots and no other change. Their jitter is
500 ms less, so that rounds stay 27 s apart.

Protocol 2 had no free prefix under 14 bits, so the FPort tells the protocols apart.

The epoch rises at every boot, and the escape count lives in the secure element. An escape count in flash, with an epoch for each loss of it, would have named one
escape twice. At first any fix that was not escaped ended an escape. That made a new fence, or a loss of flash, count as a return, so only containment or a release does.

Two gaps were found by the author of the backend's side, from the specification alone. A receipt could be copied into a protocol 2 report to fake a rollback of the
firmware, so receipts are masked. And with small reports, a stalled transfer sent no tagged report for 12 hours.

## Left out

- **A shared window for collars without a group**, to set up many with one message. Such collars would have to report together by a hash of their DevEUI. With 143 collars on a
  gateway and 20 such bursts, a message for 7 collars takes 4 frames, which gains only 1.75 times. It needs a session key that every collar of the fleet knows, and a window
  after every report. One set-up each takes 24 minutes on that gateway, and 100 with 600 collars. Members can be regrouped by one signed message.
- **A Class A downlink to a shared address**, for gateways without GPS. Both stacks drop multicast frames with MAC commands, which ChirpStack cannot be told to omit. A signed command
  can instead widen one group's tolerance to 510 ms.
- **A shorter code for fences.** With 30% of fences at four fragments, the p99 is within 20 s of that with all at four, so only a code that leaves under 3% would show.
