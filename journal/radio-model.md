# The collision rule and the structure of the radio model

## Problem

Every latency figure comes from the simulator, so its radio must be neither optimistic nor fitted to a target.
It also has three callers: worker processes with sockets, scheduler tuning in one process, and real network
servers over UDP.

## Structure

A cell is a discrete-event model without I/O, whose `advance` returns at the first instant that emits a webhook.
The air treats frames as opaque, and the collar's MAC layer is an interface. All three callers therefore share the
air, the gateways, the collars and the latency measurement. The layout, each wave, each shape and each gateway's
shadowing have their own random streams, so that neither a policy nor an extra gateway changes the task.

## The collision rule

The reference is LoRaSim 0.2.1 with one gateway, one channel and SF12. The tolerance is 0.03. Run B has 200 nodes
at 1000 s, and run E has 143 nodes at 300 s. Delivery ratios, as means of 10 seeds:

| Interference | An overlap within 3 preamble symbols spares | B | E |
|---|---|---|---|
| summed power (first version) | the later frame | 0.567 | 0.362 |
| strongest interferer only | the later frame | 0.572 | 0.373 |
| **summed power (chosen)** | **both frames** | 0.577 | 0.376 |
| strongest interferer only | both frames | 0.581 | 0.387 |
| LoRaSim | | 0.585 | 0.393 |

I guessed that summing would cost about 0.005 in run E, and ignored the preamble rule. They cost 0.011 and 0.014,
and the first version failed the test by 0.031. Ten seeds gave the same mean as three, so it was bias, not noise.

The last variant is closest, but it lets a frame survive any number of interferers that are each 6 dB weaker. That
is optimistic exactly in the storm scenario, so the sum stays. With the test's three seeds, runs A to E give 0.506,
0.578, 0.881, 0.779 and 0.376, against 0.505, 0.585, 0.878, 0.777 and 0.393.

## Plausibility

A minimal greedy backend in one process, one seed, against the coarse model that preceded the simulator. No
parameter was fitted. Latencies are minutes. The dawn rows predate the preamble and RSSI corrections.

| Run | p50 / p99 | Ideal p99 | Coarse model: p50 / p99, ideal |
|---|---|---|---|
| Tenth-size dawn, 5 fragments | 45 / 132 | 113 | 38 / 121, 106 |
| Tenth-size dawn, 2 fragments, ChirpStack | 14 / 50 | 40 | 11 / 49, 39 |
| Two of the six storm cells, 5 fragments | 110 / 194 | 121 | 89 / 174, 117 |

The storm's uplink delivery is 0.27 against the coarse model's 0.35. Of its lost uplinks, 58% collided, 26% found
no demodulator, 10% met a transmitting gateway and 6% were link loss.

## Corrections

- RSSI was the signal power alone. A concentrator reports signal plus noise, which is why The Things Stack adds a
  negative SNR when it ranks gateways. The model counted that correction twice.
- A paddock with few corners could have all of them on one side of its herd, and scaling such a sliver to its area
  moved it further away. Those shapes are now drawn again. No packaged scenario's plan changed.

## The ideal latency

"Pooled gateways serving FIFO" can mean a queue of fragments or of whole transfers. A queue of fragments is a
round robin, in which all collars finish late; it would make the ideal easier to approach. The report serves whole
transfers, which also agrees with the coarse model's ideal in the table above. The other reading was not built.
