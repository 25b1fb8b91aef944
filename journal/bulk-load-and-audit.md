# Loading and auditing one large bucket

> **Superseded in part:** preloading by PUT, by [import](import.md).

Loading 50 million objects into one bucket took 15 to 19 minutes, and auditing them ran at 110,000 per second.

The figures are for `examples/workloads/single-bucket.yaml` with 6 million objects, with the region and one generator on
4 cores of a shared machine. Exploratory, one run each.

| Preload order within a bucket | Objects/s | Leader CPU per object | Follower CPU | Written per replica |
|---|---|---|---|---|
| Random chunks of 256 | 66,700 | 29.6 µs | 9.4 µs | 790 B |
| **Ascending** | 78,000 | 23.1 µs | 6.7 µs | 510 B |

The rest is the leader's write path. More calls in flight were not tried: the cores were nearly saturated.

| Audit | Objects/s | Checks |
|---|---|---|
| One GET per object | 149,000 | Every field |
| `--list` | 984,000 | Every key, ETag and size; all fields of every 500th object |

LIST returns no location or user metadata, so `--list` is the weaker check and is not the default.
