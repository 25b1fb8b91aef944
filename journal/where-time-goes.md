# Where the time goes on `dense`, at 6d4c551

## The question

One machine shows that a call costs three times its CPU roofline. It cannot show what a call waits for between real
machines, nor why the slowest cells are slowest: loopback has no round trip, and 48 nodes would share 32 cores. The
smallest layout with the brief's load is `dense`: 48 nodes of 4 cores, 128 cells, 200 million objects, 300,000 calls/s.
