# Overload and takeovers with many nodes

## Questions

[With three million collars](three-million-collars-recovery.md), two thirds of the receipts failed at 70,000 uplinks a second, although none fails in a tenfold overload of one machine.
One machine cannot offer that load to 18 nodes and 10 ingress processes.

1. Where do those receipts wait: in the generator, in the ingress, or on a node?
2. What do the nodes and the store do in the seconds after a machine is lost, and after a cold start?
3. How do the CPU time per uplink and the capacity change from 10 to 40 nodes?
4. Which targets do groups and ChirpStack meet?
