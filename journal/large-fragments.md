# Large fragments

At SF7 and SF8 a downlink can carry 242 bytes, so any fence fits in one. One run each, in process, seed 101:

| Scenario | p50 / p99 with 51 bytes, min | Sized to the data rate | Downlinks per confirmation |
|---|---|---|---|
| A tenth of dawn | 11.7 / 39.3 | 5.2 / 21.0 | 2.39 to 1.19 |
| Rotation | 5.8 / 23.7 | 5.7 / 21.6 | 1.26 to 1.15 |

This is the largest gain left. It is off by default because Cuesta's collars are specified for 51-byte fragments. It
gains nothing from SF10 up, where 51 bytes is the limit, and a transfer restarts when its data rate drops.

A protocol 2 collar announces its size instead ([measurements](collar-protocol-2.md)). The switch now concerns only protocol 1.
