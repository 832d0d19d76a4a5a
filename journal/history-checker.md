# What the history records, and how it is checked

The checker has to be strict without false alarms, on millions of events from several processes.

**Order.** Every event has a time from the machine's monotonic clock. A request is recorded before it is sent and
a response after it arrives, and a rule compares two operations only if one ended before the other began. The
promised values only grow, so a running maximum decides each rule; no search over interleavings is needed. Ranches
are independent and each is recorded by one process, so the file is a concatenation and needs no merge.

**Size.** Every webhook's status is recorded, but not its body. The checker keeps only the first success of each
acknowledgement. `cuesta check` took 5.3 s for the 912,074 events of a full-size dawn.

**Completeness.** A history without its footer, a ranch without its final read-back and a collar without a final
status are errors. Otherwise a recorder that stopped early would pass.

**Replay.** `--replay` keeps all accepted webhooks in memory and sends them again, so it is off by default. With it,
`chaos` (736,442 events) showed no change and no enqueue.

## False alarms

| Report | Cause | Correction |
|---|---|---|
| 7 violations of P5 in the first run with replaced collars, each 1 or 2 collars over the limit | The lower bound on the queue counted collars that had been retired, and replacements that were registered later. | A `Retirement` event, and a registration time for each collar. |
| A replay "changed" positions and last contacts, always forwards | The first snapshot was read before the node had written the run's last batch of contacts. | Each snapshot is repeated until two, 2 s apart, agree. That also catches a change that the replay causes late. |

An independent review found that both corrections were sound, but checked less than they could:

- The P5 bound never counted a replacement for a fence that it inherited, however long it had been registered.
  It now counts one from its `RegistrationResponse`.
- Only the last snapshot after a replay was compared, so a status that regressed and then recovered passed.
  Every snapshot is now compared.

## Planted defects

Each runs in a real backend node, and the same scenario without it passes.

| Defect | Reported as |
|---|---|
| An edit is returned but rolled back | P1, the edit was lost |
| A fence loses its last corner before delivery, with a valid checksum | P2, another geometry |
| Receipt tags are not verified, and collars send forged reports | P3, confirmed before it was acknowledged |
| Some collars' assignments are not loaded | P4 |
| The queue limit is not checked | P5, admitted to a full queue |

The first defect at first ended the run instead of being reported: the farmer's request for a completion estimate
got 404. A recorder has to survive the defects that it is meant to record.
