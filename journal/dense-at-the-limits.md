# A zone's loss and a cold restart on `dense`, after the fixes of the reads

## The questions

1. **Does the loss of a zone still fail calls when some machines are slow?** At cc5e1e73 it failed 18,008 calls on 48 machines, nearly all in two cells with a starved follower. One machine now passes with one starved replica,
   but it cannot show what 384 clients and 48 unevenly slow hosts do to each other's estimates.
2. **Does every cell write within 90 s of a power loss, under the full load and with disks of 500 IOPS?** At cc5e1e73 one cell wrote nothing until the load ended. One machine has neither 48 disks nor the cores for that load.

`dense` is the layout of those failures, and the smallest that repeats them. It runs with 24 generators instead of 32. The floor is measured first, and cc5e1e73 runs on the same machines, because the result depends on the hosts.
