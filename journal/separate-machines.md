# Power loss and one-way partitions on separate machines

## Question

Do P1 (durability) and P3 (true status) survive real power loss and one-way partitions, on three hosts
installed by the deployment guide?

One machine cannot answer it. SIGKILL leaves the page cache intact, so a missing fsync goes unnoticed. The
partition proxy works on TCP streams, so it cannot drop the packets of one direction. The smallest cluster
that answers it has three 2-core hosts and a fourth for the load.
