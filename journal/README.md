# Journal

Each file here records one design decision: the problem, every option that was tried with its numbers, and what failed. Its figures
are those of its time; [Performance](../docs/performance.md) has the current ones. [bugs/](bugs) has the accounts of single bugs,
each named after its symptom. The reviewers, testers and developers that these files mention are language models.

## Collar protocol

- [The wire format of protocol 3](protocol-3.md)
- [What each capability of protocol 2 gains](collar-protocol-2.md)
- [Fence encoding](fence-encoding.md)
- [Large fragments](large-fragments.md)
- [The low-power hint](low-power-hint.md)
- [Stored fences, or paddocks sent ahead](stored-fences.md)
- [Testing the specification with a C collar](c-collar.md)
- [Detecting a rollback of the firmware](firmware-rollback.md)
- [Handovers that follow the collar](handover-predecessors.md)
- [Stimuli and late closings during handovers](handover-stimuli.md)

## Group delivery

- [Delivering signed group messages](signed-group-delivery.md)
- [Where the time goes with signed groups](dawn-with-signed-groups.md)
- [Why protocol 3 is slower in a storm](long-reports-in-a-storm.md)
- [Compact groups, for full uplink channels](compact-groups.md)
- [Setting up groups sooner](faster-set-ups.md)
- [The last collars of a herd](last-collars.md)
- [Members that are not heard](unheard-members.md)
- [Does a stolen collar cost only time?](stolen-collars.md)
- [One frame for a group of collars](group-delivery.md)
- [One stolen collar could give its group a fence](group-key-forgery.md)
- [How does a multicast frame hit a window of 40 ms?](timed-multicast.md)
- [Group frames through gateways without GPS](gateways-without-gps.md)
- [Groups and unicast on a full gateway](sharing-a-full-gateway.md)
- [A busy downlink consumer never recovered](busy-downlink-consumer.md)

## Scheduling and airtime

- [The baseline](baseline.md)
- [Scheduler and poll hints](scheduler.md)
- [Which rules of the scheduler and the estimates to keep](scheduler-ablation.md)
- [Scheduling by cell](scheduling-by-cell.md)
- [Selecting RX2 by a delayed enqueue](selecting-rx2.md)
- [Keeping the prediction of gateways in step](gateway-prediction.md)
- [One state machine for downlinks](downlink-state-machine.md)
- [Removing a fragment from a shared queue](shared-device-queue.md)
- [Learning a gateway's downlink limit](learned-downlink-limit.md)
- [Shared airtime](shared-airtime.md)
- [ChirpStack's broker instead of a read for each uplink](broker-accounting.md)
- [The airtime reserve with three million collars](airtime-reserve-at-scale.md)
- [Assumed airtime is a class of its own](assumed-airtime.md)
- [Frames that the duty cycle did not count](uncharged-frames.md)
- [Downlinks that no event reports](unreported-downlinks.md)
- [Completion estimate](completion-estimate.md)
- [Forecasting a dawn from the real fleet](forecast.md)
- [Delays of delivery that remain](delays-that-remain.md)

## Network servers

- [Network server adapters](network-server-adapters.md)
- [Several network servers in one deployment](networks.md)
- [The clients of the enqueue path](http-clients.md)
- [Does the simulated network server predict the real ones?](real-network-servers.md)

## Reports, escapes and proofs

- [Reports that say what the backend used to guess](authenticated-reports.md)
- [Keys for animals and herds, and unknown time in proofs](animal-keys.md)
- [One clock, and no promise that depends on uplink order](one-clock.md)
- [Recovering from timestamps in the future](wrong-timestamps.md)
- [Escapes that were hidden, merged or ended late](undecidable-order.md)
- [Escapes in any order, and proofs that state uncertainty](escapes-and-proofs.md)
- [Metrics of animals, and the early report of a late move](ranch-metrics.md)

## Plans, risks and maps

- [One plan model](plan-model.md)
- [What an edit and a release cost](edit-cost.md)
- [Releasing a fire's path across ranches](releases-across-ranches.md)
- [Packing old receipts](receipt-blocks.md)
- [Pens and long plans](pens-and-long-plans.md)
- [One assessment of risk](risk-assessment.md)
- [The fences that a lagging collar can have](fence-graphs.md)
- [Fitting a boundary into 32 corners without crossing it](corner-reduction.md)
- [Strips of bent paddocks](strips.md)
- [Reading farmers' files without trusting them](paddock-import.md)

## Nodes, ingress and overload

- [A control plane that does not grow with the cluster](control-plane.md)
- [Three million collars on separate machines](three-million-collars.md)
- [Three million collars with a bounded store](three-million-collars-bounded-store.md)
- [Three million collars under faults and overload](three-million-collars-faults.md)
- [Recovery with three million collars](three-million-collars-recovery.md)
- [Overload and takeovers with many nodes](overload-on-many-nodes.md)
- [The store admits a bounded amount of work](store-admission.md)
- [Where the backend's time goes on one machine](where-the-time-goes.md)
- [Ranch ownership and takeover](ranch-ownership.md)
- [Placing cells on nodes](placement.md)
- [Reaching a surviving load balancer](load-balancing.md)
- [TLS between load balancers and nodes](node-tls.md)
- [An ingress that sheds overload](ingress.md)
- [Overload](overload.md)
- [Repeated API requests kept an overload going](overload-on-few-cores.md)
- [A node's latency and its cost per uplink](node-latency.md)
- [The cost of a webhook](webhook-cost.md)
- [The cost of carrying a webhook](transport-cost.md)
- [Why a faster idle path cannot reach a third of the cost](idle-uplinks.md)
- [Queued reports held the senders' connections](held-connections.md)
- [Keeping API work away from webhooks](api-isolation.md)
- [Keeping API requests from delaying webhooks](api-request-handling.md)
- [The CPU time of API requests](api-request-cost.md)
- [Urgent changes preempt bulk work](preemption.md)
- [Late attempts of a request](late-attempts.md)
- [An edit from a paused machine fenced a released herd](stale-writes.md)

## The store

- [Storage layout, and the latency of an edit](storage-layout.md)
- [The CPU time of the replicated store](store-cost.md)
- [The cost of a report that changes nothing](routine-reports.md)
- [Storing every position](tracks.md)
- [Grazing records](grazing-records.md)
- [Finding the herds that a fence overlaps](herd-overlaps.md)
- [Cues and pulses by day](welfare-records.md)
- [Receipts in one round trip](receipts-in-one-round-trip.md)
- [A node's periodic work](periodic-work.md)
- [The cost of reading a herd](herd-reads.md)
- [The collars' change feed](change-feed.md)
- [Pushing a ranch's changes to its consoles](pushed-views.md)
- [The staff's overview and search in a large fleet](staff-reads.md)
- [One stream of all ranches' events](cooperative-stream.md)
- [Shared batches and locked ranches](shared-batches-and-locks.md)
- [Never exposing a row that a failover can lose](replication-barrier.md)
- [Database failover settings](database-failover.md)
- [A database node that returns with an old disk](old-disks.md)
- [A primary that resumed from a memory snapshot lost commits](memory-snapshots.md)
- [Nodes of the previous release during a migration](upgrade.md)
- [Changing the schema while nodes serve](rolling-upgrades.md)
- [Describing a large deployment](deployment-layouts.md)
- [A full disk on the primary stopped all writes](full-disks.md)

## Backups and restores

- [Encryption of backups and the archive](backup-encryption.md)
- [Continuous archiving](wal-archive.md)
- [Advancing versions after a restore](versions-after-restore.md)
- [Collars were sent a backup's fence without a farmer's choice](collars-after-a-restore.md)

## People, notifications and the console

- [One identity across ranches](one-identity.md)
- [People and devices](people-and-devices.md)
- [Notifications](notifications.md)
- [Notifications that always progress](notification-progress.md)
- [What an unassigned destination is told after someone has left](withheld-alert-times.md)
- [The web console](console.md)
- [The console's load time](console-load-time.md)

## Simulator, checks and benchmarks

- [The collision rule and the structure of the radio model](radio-model.md)
- [Accelerating time without hiding the backend's latency](simulated-time.md)
- [The speed of the simulated cells](simulator-world-speed.md)
- [Accelerating a large fleet](accelerated-large-fleets.md)
- [A simulation on several hosts](simulation-on-several-hosts.md)
- [The whole dawn of three million collars](full-dawn.md)
- [A lower bound for rollout latency](lower-bound.md)
- [What the history records, and how it is checked](history-checker.md)
- [Checking P8](containment-check.md)
- [The tests of the containment and evidence defects of 0.2.0](containment-regression-tests.md)
- [The model-based test and P6](model-based-test.md)
- [Replaying the model-based test exactly](model-test-replay.md)
- [Checks that had been loosened](loosened-model-checks.md)
- [Does each fix of a bug of 0.4.2 have a test?](audit-of-fixes.md)
- [Raised limits of tests that stay](raised-test-limits.md)
- [An independent check of the promises](promise-check.md)
- [Partitions without root](fault-injection.md)
- [The promises under faults, end to end](fault-runs.md)
- [Power loss and one-way partitions on separate machines](separate-machines.md)
- [Supervising the local cluster](process-supervision.md)
- [The benchmark's load](benchmark-load.md)
- [One machine per measured run](measurement-machines.md)
- [A benchmark on several hosts](benchmark-on-several-hosts.md)
- [What a load generator costs](generator-cost.md)
- [Why was the slowest 1% slow?](delay-causes.md)

## The source

- [Rules with several homes, and names](duplicated-rules.md)

## Figures of releases

- [The figures of release 0.1.0](figures-of-release-0.1.md)
- [Figures of release 0.2.0](figures-of-release-0.2.md)
- [Figures of release 0.3.0](figures-of-release-0.3.md)
