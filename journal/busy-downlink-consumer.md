# A busy downlink consumer never recovered

## Problem

The Things Stack schedules all downlinks with one consumer by default. With 0.5 s a task, a ranch of 1,670 collars on 12 gateways (seed 3020 of
`benchmarks.hard_scenarios`) confirmed no collar in five hours.

| Seconds after the first set-ups | The consumer's lag, s | Items in queues | Frames sent |
|---|---|---|---|
| About 120 | 55 | 326 | 19 |
| About 270 | 176 | 861 | 19 |
| About 420 | 363 | 1,200 | 19 |

1. All gateways got their first set-ups at once, and 48 tasks take 24 s. So nearly all missed their windows.
2. The backend took the missing sent events for free slots, and answered every further uplink.
3. An unsent item stays queued, and costs a task at each of its collar's uplinks. Above 600 such items, those alone exceed the consumer's rate, and
   the backend cannot delete them.

## Options

| Option | Outcome |
|---|---|
| Never release the slot of an unsent item | Not built. Behind a slow API each item leaves with the next uplink, and would hold two slots. |
| Stop once items stay unsent at a second uplink | Not built. That evidence takes 300 s, and the queues are full by then. |
| Limit all downlinks in flight | Not built. Basics Station acknowledges after six seconds, so the limit would slow unicast on a healthy server. |
| Each sent event lets one unsent item release its slot, with a credit of 30 | Chosen. A slow API returns an event for each item, and a stuck server none. |
| At most three downlinks that are no fragments in flight, plus one for two gateways; one while enqueues are late | Chosen. The sent events pace the set-ups. |

The two were measured only together. The lag then stayed under a second at each sample, the ranch was set up in 80 minutes, and the p99 was 6.3 minutes. With half of the
collars on unicast it was 21.7, for lack of airtime.

Unicast at the gateways' full rate can still exceed a consumer that is slow enough. The operator's guide names the setting.
