# Baseline

Commit **b5bbf82** is the first with every part wired into one binary. Later versions are measured against it.

## `small` layout on real machines

Six 4-core virtual machines (AMD EPYC, network tunnelled through their own cores), 16 cells, TLS, three 4-core
generators, 25 million objects, `standard` at 37,500 calls/s. The nodes ran f856ffc, which is b5bbf82 plus three minutes
of commits, among them the scenario runner. One run of 15 s:

| Measure | Result |
|---|---|
| Preload | about 150,000 objects/s |
| Achieved rate | 34,427 calls/s |
| Wrong answers | 0 |
| Failed calls | 8%, in 5 cells, so every p99 is infinite |
| p50 of GET, PUT, DELETE, LIST | 7.3, 11.2, 11.1, 7.7 ms |
| Echo floor, p50 and p99 | 2.4 and 5.2 ms |
| Node CPU per call | 238 µs |
| Peak memory per node | 2.75 GB |
| Disk per object | 148 bytes, after a third of the objects had been loaded twice |

The failed calls were a collapse of the client's window after a short stall; see `admission.md`. Loopback had not shown
it.

Two earlier runs reported hundreds of thousands of wrong answers. They were right to: the preload had stopped on an
overload error, and the load was started without looking. The preload now retries refused calls.
