# Recovery with three million collars

## Questions

On one machine, three nodes with 200,000 collars each are normal 3 s after one is killed, and 11 s after all are. On
[separate machines](three-million-collars-faults.md), the same share took 28 s and 57 s. So one machine does not show the cause.

1. What do the surviving nodes and the store do after a machine of nodes is cut off, and after it returns?
2. Do the nodes or the store limit a cold start?
3. With those causes removed, and three store machines of one size, which targets do 48 cores meet?
