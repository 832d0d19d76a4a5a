# Repeated API requests kept an overload going

The load benchmarks showed this with a million collars on a starved host: at three times the load, receipts timed out, and service was
not normal 50 s later. `python -m benchmarks.load.overload` now reaches such an overload with 20,000 collars on two or three cores.

## Cause

At 25 times a load that fills 90% of two cores, the same collapse appeared. After the burst, the API workers and nginx used 0.7 cores,
against 0.1 normally. Most failed receipts had been sent to their node and were not answered in time. The limit on API requests missed this:

- It began only when receipts waited for credit in the ingress, not when their commits were late.
- A slow request gave up its slot, so slow requests accumulated under the limit.
- It ended a second later, before the refused clients returned. Their next attempts timed out in nginx, which then opened a TLS connection
  to the next node, while the first node still ran the abandoned attempt.

## Fix

While webhooks are shed, a late commit or 24 requests in progress start the limit too. It admits no request beyond four slow ones, pauses
after each, and lasts for the longest `Retry-After` once it has refused one. A worker that is behind skips requests whose connections are
closed. The node's main process gets the urgent worker's CPU priority.

Each row is one run on two cores of a shared virtual machine, at 600, 15,000 and again 600 uplinks a second.

| Version | Receipts failed in the burst | In the next 32 s | Webhooks failed in those 32 s |
|---|---|---|---|
| Only skipping abandoned requests | 164 of 213 | 311 of 603 | 10,753 |
| With the new limit and the CPU priority, which were not measured apart | 18 of 84 | 0 of 785 | 5,847 |
| With the pause after each request too | 6 of 130 | 0 of 811 | 4,556 |

Starting the limit at four requests in progress was tried first. It answered 65% more webhooks during a tenfold burst, but deferred so
much API work that more failed afterwards. The cost of the chosen limit is similar: in the last row, reads took up to 87 s, against 48 s.

On three cores, at 800 uplinks a second on The Things Stack and 650 on ChirpStack, bursts of three and ten times the load failed no
receipt and no release. The slowest release took 1.4 s, service was normal after at most 1 s, and every final state was right.
Nearer to capacity, two runs missed the target. At 1,100 on The Things Stack, 4 of 703 receipts failed in the tenfold burst, and service was
normal after 7 s. At 900 on ChirpStack none failed, but 2% of the next 20 s of webhooks did, and no three seconds of those were normal.

An independent tester found that four event streams counted as slow requests, so a node refused all reads for 30 s after an overload.
Bulk requests no longer count, and one ranch's slow requests refuse only its own. The figures here precede that change.

One wrong guess was that ChirpStack's enqueues never resume after a burst. That run had 6,000 collars, whose clock ran 200 times too fast.
With 20,000 or 60,000 they resume at once.

Two later runs at 800 on The Things Stack needed 11 and 12 s, and the [shorter limit](bugs/api-limit-after-an-overload.md) was suspected. But the same
code needed 3 s while the host withheld 4 of 32 cores, and 16 s while it withheld 9. In that run, service was mostly not normal before the first burst either.

## Near capacity, no stall outlasts its cause

The runs that missed the target were repeated on a host that withheld no CPU time, with a log of every slow transaction and every refused report.

| Run | Last refused webhook after the burst | Normal after | Refused receipts | Refused escapes |
|---|---|---|---|---|
| The Things Stack, 1,100 | 1 s | 2 s | 0 | 1 |
| The same again | 2 s | 2 s | 0 | 1 |
| ChirpStack, 900, with 80 s afterwards | 1 s | 9 s | 0 | 0 |

The slow seconds are those in which the API serves the requests that the burst had deferred. It used 0.4 cores at first and its usual 0.1 after 12 s, and no later second was
slow. In the two earlier runs whose timelines were kept, refusals had ended within 2 s too, and the host then withheld 3 to 9 cores.

**Wrong guess:** that a receipt waits for the row locks of a starved edit. Only one transaction of receipts met a lock in the three runs. An escape's transaction has about twice as
many statements, and took 1 to 2.6 s on the saturated cores. Each refused escape needed two or three in a row, so its webhook got 503 at 4.5 s. Both were committed within 0.3 s of that.
Nothing was held back or lost. Only shorter transactions, or the database on its own cores, would change this, so the expected failure stays.

## What is left

At 25 times the load the ingress itself is saturated, and it cannot find a receipt without reading every webhook. A few receipts then
fail, and a cluster with a tenth of its CPU time to spare still sheds reports 30 s later, while it serves the delayed API requests. The
runs with a million collars and the random search were not repeated.

## The 220 wrong collars

One earlier run reported two herds as wrong, and the generator's retries were then raised from 90 to 600 s. Its output was not kept, so
that run cannot be traced. But one saved edit whose response is lost makes the verification report its whole herd, because the generator
never learns that version. The limit is 90 s again, and each unanswered edit is repeated with its key before the verification. None of
the runs above had a wrong collar.

## Tests

The last two tests of `tests/server/test_api_admission.py`, `tests/api/test_bench_verification.py`, and
`test_a_worker_that_is_behind_runs_only_the_requests_whose_clients_still_wait` in `tests/server/test_overload.py`.
