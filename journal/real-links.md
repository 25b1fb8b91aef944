# The new request path and partitions on real machines

## The questions

1. **Do reads in one round trip lower the p99 across real links?** One machine gave both answers. With a relay that adds a constant 3.4 ms the GET p99 is 0.52
   times that of 6d4c551, and on loopback it is 1.27 times. Neither has the jitter of real links, where a read that waits for two machines can meet the
   tail of either. The smallest layout with the clients and the load per node of `dense` is `quarter`.
