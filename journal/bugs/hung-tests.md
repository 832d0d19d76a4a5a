# Two tests hung once in a loaded run

## Symptom

In one of two runs of the suite on few cores, a test of a cut link and the teardown of the console's backend each hung
until the timeout of 900 s.

## Cause

Both causes are inferred from the logs and the code; neither hang was reproduced. The load of the first test ran until
it was cancelled, and the HTTP library can lose a cancellation that races with a response. The cluster had been healthy
and idle since the test's last step.

In the second case the cluster had stopped, and only the embedded queue server remained, whose loop sleeps for 0.1 s. It
lived in a thread for the whole session, and other modules patch `time.monotonic`. A timer that is set during such a
patch expires at the virtual time, which can be hours ahead on a machine that has just booted.

## Fix

The load ends by an event. The servers that run in threads live only as long as their module.
