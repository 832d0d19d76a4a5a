# A proof omitted a return that preceded a retirement

This bug is open, and has no reproduction. `tests.promise_check` found it once in 1,292 checks of PRF4, with seed 11, 150 s and
four faults of the primary. It was not tried on release 0.4.2.

| Second | Frame counter | Report | Accepted at |
|---|---|---|---|
| 22.9 | 21 | Escaped | 32.1, after a 503 |
| 86.4 | 3 | Contained; the collar had reset its counter, and two reports were lost | 88.07 |

The collar, which did not run protocol 3, was retired at second 88.02. Its proof has a truncated escape until then, without
`is_uncertain`. It does state the time from second 86.4 as `unknown`.

My first guess was that every return that awaits proof of its order is lost at a retirement. That was wrong. On a cluster without
faults, these variants all mark the escape as uncertain, or end it at the return:

- The counter restarts at 1, or at 3.
- The return's webhook arrives before the retirement, or after it.
- The collar is silent for 40 s before the return.
- The counter does not reset.

So a fault is needed. The next suspect is an owner that has loaded a contact with an older counter, and takes counter 3 for the
highest: `InferredEscape` is then not marked, because the report is neither ambiguous nor proven to be later.

The command line said that such an animal "had not returned", which no report proves. It now says that no return is known.
