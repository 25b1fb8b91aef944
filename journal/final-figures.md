# The figures of the fifth release

[Performance](../docs/reference/performance.md) has the medians of these runs. They are of 9da1309e, except [the last section](#after-the-spins-removal-at-04540e14). Later commits fix recoveries and cutovers, and shorten the [period of a backlog](split-backlog.md#equal-offered-rates).
The machines were 32-core AMD EPYC VMs that ran nothing else, but shared their hosts. Each cell lists the three runs in order, and the older build ran first in each pair.
No run was discarded or repeated. The runs are far shorter than the 60 s that would include a steady share of flushes and compactions.

## Independent clients

`bench-cpu-per-call -binary BUILD -connect-time 4s -warmup 5s -duration 8s`, with these flags and in this order. Each load had a new region.

| Load | Flags |
|---|---|
| Peak | `-rate-per-node 0` |
| 24,000 | None |
| 7,800 | `-rate-per-node 1300 -replicas-per-node 25` |
| Round trip | `-rate-per-node 2000 -round-trip 3ms -connect-time 8s` |
| 43,800 | `-rate-per-node 7300`, half of the first peak of 6d4c551 |
| 65,400 | `-rate-per-node 10900 -duration 5s` |
| 6,000 | `-rate-per-node 1000 -duration 5s` |
| gRPC | `-router grpc -rate-per-node 1000 -clients 16 -duration 5s` |
| JSON | The same with `json` |

The two routers ran at the same time on 16 cores each, with the generator of 9da1309e, because that of 6d4c551 cannot call a router.

**The host was busy in the third pair:** it delayed 6d4c551 by 880 vCPU-seconds and 9da1309e by 607, against 5 to 34 in the other runs. The third run of 9da1309e at 65,400 calls/s is void for its send lag.
With one disturbed run, most medians are the worse of the other two. No call failed, and no answer was wrong.

| Load | Measure | 6d4c551 | 9da1309e | Ratio of the medians |
|---|---|---|---|---|
| Peak | Calls/s | 87,078; 99,174; 66,034 | 114,788; 140,293; 65,641 | 1.32 |
|  | Node CPU per call, µs | 112; 96.5; 110 | 94.6; 79.2; 124 | 0.86 |
|  | Client CPU per call, µs | 161; 135; 149 | 118; 103; 126 | 0.79 |
|  | Disk bytes per write and replica | 1,346; 1,303; 1,322 | 1,341; 1,300; 1,537 | 1.01 |
|  | GET p50, ms | 7.1; 6.4; 10.0 | 4.1; 3.5; 7.4 | 0.57 |
|  | GET p99, ms | 36.7; 30.0; 40.6 | 21.4; 17.5; 36.7 | 0.58 |
|  | PUT p50, ms | 14.6; 13.5; 21.8 | 16.2; 13.2; 28.9 | 1.11 |
|  | PUT p99, ms | 66.9; 54.7; 63.0 | 57.0; 46.6; 78.5 | 0.90 |
| 24,000 | Node CPU per call, µs | 223; 226; 232 | 179; 178; 203 | 0.80 |
|  | Client CPU per call, µs | 168; 176; 197 | 149; 150; 161 | 0.85 |
|  | Disk bytes per write and replica | 4,902; 4,616; 3,112 | 4,107; 3,999; 3,286 | 0.87 |
|  | GET p50, ms | 1.04; 1.20; 3.8 | 0.70; 0.73; 1.62 | 0.61 |
|  | GET p99, ms | 3.6; 4.0; 16.2 | 2.3; 2.7; 10.4 | 0.68 |
|  | PUT p50, ms | 2.1; 2.3; 9.4 | 1.72; 1.75; 5.0 | 0.77 |
|  | PUT p99, ms | 5.7; 6.2; 28.3 | 4.2; 4.7; 22.7 | 0.76 |
|  | Send lag p99, ms | 1.15; 1.44; 4.7 | 1.41; 1.75; 4.4 | 1.22 |
| 7,800 | Node CPU per call, µs | 360; 362; 432 | 282; 276; 295 | 0.78 |
|  | Client CPU per call, µs | 207; 210; 236 | 171; 168; 174 | 0.82 |
|  | Disk bytes per write and replica | 5,777; 5,774; 5,531 | 5,070; 5,330; 5,028 | 0.88 |
|  | GET p50, ms | 0.76; 0.79; 1.69 | 0.69; 0.67; 0.73 | 0.87 |
|  | GET p99, ms | 2.6; 2.7; 7.9 | 2.3; 2.2; 3.1 | 0.87 |
|  | PUT p50, ms | 1.44; 1.47; 3.7 | 1.50; 1.47; 1.59 | 1.02 |
|  | PUT p99, ms | 3.7; 4.5; 17.2 | 3.9; 5.8; 7.9 | 1.30 |
|  | Send lag p99, ms | 1.22; 1.30; 2.8 | 1.44; 1.35; 1.69 | 1.11 |
| Round trip | Node CPU per call, µs | 263; 277; 261 | 221; 212; 218 | 0.83 |
|  | Client CPU per call, µs | 228; 234; 241 | 193; 184; 193 | 0.82 |
|  | Disk bytes per write and replica | 4,480; 4,235; 3,405 | 5,157; 5,010; 3,764 | 1.18 |
|  | GET p50, ms | 9.0; 9.2; 17.9 | 4.5; 4.3; 12.0 | 0.49 |
|  | GET p99, ms | 12.0; 12.7; 36.0 | 10.6; 6.4; 42.2 | 0.84 |
|  | PUT p50, ms | 10.4; 10.8; 22.3 | 10.2; 10.0; 25.6 | 0.94 |
|  | PUT p99, ms | 14.6; 16.5; 45.7 | 21.4; 14.3; 65.5 | 1.30 |
|  | Send lag p99, ms | 1.11; 1.18; 6.6 | 1.33; 1.09; 18.2 | 1.13 |
|  | Round trip, ms | 3.4; 3.4; 4.3 | 3.4; 3.3; 4.6 | 1.00 |
| 43,800 | Node CPU per call, µs | 159; 154; 168 | 154; 147; 182 | 0.97 |
|  | Client CPU per call, µs | 156; 152; 176 | 147; 137; 150 | 0.94 |
|  | Disk bytes per write and replica | 3,285; 3,316; 1,952 | 2,899; 3,024; 1,899 | 0.88 |
|  | GET p50, ms | 1.86; 1.69; 9.8 | 0.80; 0.74; 5.7 | 0.43 |
|  | GET p99, ms | 6.2; 5.5; 40.6 | 4.4; 3.4; 51.5 | 0.71 |
|  | PUT p50, ms | 3.7; 3.3; 21.0 | 2.2; 1.98; 16.2 | 0.59 |
|  | PUT p99, ms | 10.6; 8.9; 65.5 | 9.8; 16.2; 110 | 1.52 |
|  | Send lag p99, ms | 1.18; 1.20; 7.3 | 1.65; 1.83; 6.1 | 1.52 |
| 65,400 | Node CPU per call, µs | 124; 125; 132 | 150; 156; 138 | 1.20 |
|  | Client CPU per call, µs | 150; 148; 156 | 153; 151; 134 | 1.01 |
|  | Disk bytes per write and replica | 2,456; 2,481; 1,360 | 2,278; 2,275; 2,087 | 0.93 |
|  | GET p50, ms | 2.4; 2.5; 13.5 | 0.87; 0.80; 1.62 | 0.35 |
|  | GET p99, ms | 13.0; 12.7; 59.3 | 6.6; 6.4; 201 | 0.51 |
|  | PUT p50, ms | 5.0; 5.0; 26.1 | 2.5; 2.3; 3.8 | 0.50 |
|  | PUT p99, ms | 26.1; 23.2; 81.7 | 19.0; 17.9; 300 | 0.73 |
|  | Send lag p99, ms | 1.25; 1.25; 11.1 | 2.1; 2.2; 50.5 | 1.79 |
| 6,000 | Node CPU per call, µs | 345; 364; 433 | 272; 272; 256 | 0.75 |
|  | Client CPU per call, µs | 217; 230; 261 | 174; 172; 160 | 0.75 |
|  | Disk bytes per write and replica | 5,733; 5,630; 5,480 | 5,164; 5,333; 5,383 | 0.95 |
|  | GET p50, ms | 0.71; 0.76; 1.25 | 0.66; 0.67; 0.63 | 0.87 |
|  | GET p99, ms | 2.1; 2.2; 13.0 | 1.94; 1.98; 1.94 | 0.87 |
|  | PUT p50, ms | 1.27; 1.33; 2.3 | 1.35; 1.33; 1.25 | 1.00 |
|  | PUT p99, ms | 11.5; 3.4; 22.7 | 5.4; 6.4; 6.3 | 0.55 |
|  | Send lag p99, ms | 1.18; 1.20; 4.3 | 1.25; 1.27; 1.25 | 1.04 |
| gRPC | Node CPU per call, µs | 358; 367; 419 | 261; 256; 244 | 0.70 |
|  | Client CPU per call, µs | 223; 226; 206 | 220; 213; 210 | 0.96 |
|  | Router CPU per call, µs | 199; 198; 198 | 203; 195; 187 | 0.98 |
|  | Disk bytes per write and replica | 5,219; 5,438; 5,262 | 5,258; 5,449; 5,309 | 1.01 |
|  | GET p50, ms | 1.33; 1.41; 4.0 | 1.25; 1.20; 1.11 | 0.85 |
|  | GET p99, ms | 5.4; 6.7; 16.2 | 6.6; 6.4; 5.1 | 0.96 |
|  | PUT p50, ms | 2.1; 2.2; 6.7 | 2.2; 2.1; 1.98 | 0.94 |
|  | PUT p99, ms | 6.7; 7.6; 20.5 | 7.4; 7.6; 6.1 | 0.98 |
|  | Send lag p99, ms | 1.04; 1.06; 2.9 | 1.11; 1.09; 1.06 | 1.02 |
| JSON | Node CPU per call, µs | 361; 350; 390 | 252; 269; 244 | 0.70 |
|  | Client CPU per call, µs | 197; 191; 196 | 206; 204; 191 | 1.04 |
|  | Router CPU per call, µs | 200; 189; 202 | 189; 194; 178 | 0.94 |
|  | Disk bytes per write and replica | 5,514; 5,003; 4,898 | 5,202; 5,579; 4,975 | 1.04 |
|  | GET p50, ms | 3.2; 2.7; 10.6 | 2.3; 2.1; 1.69 | 0.64 |
|  | GET p99, ms | 26.1; 22.3; 58.1 | 19.7; 22.3; 14.9 | 0.76 |
|  | PUT p50, ms | 4.1; 3.5; 13.5 | 3.3; 3.0; 2.6 | 0.74 |
|  | PUT p99, ms | 28.3; 23.6; 59.3 | 24.1; 24.1; 16.5 | 0.85 |
|  | Send lag p99, ms | 5.3; 5.1; 10.2 | 4.0; 3.5; 4.6 | 0.76 |

- The pairs at 24,000 calls/s have CPU ratios of 0.81, 0.79 and 0.88, so the minimum of 0.8 is not safely met.
- At 43,800 calls/s the pairs have GET p99 ratios of 0.71, 0.62 and 1.27, and PUT p99 ratios of 0.92, 1.82 and 1.68.
- **The gain in CPU time shrinks as the rate rises, and is a loss at 65,400 calls/s.** This was not profiled. Term checks, which a node omits only once it is saturated,
  and [spinning goroutines](independent-clients.md#the-rules) are candidates.

## PostgreSQL

This and the following sections ran on a second VM, whose host delayed no run by over 4 vCPU-seconds.
`bench-postgresql -binary BUILD -objects 1000000 -rounds 1 -warmup 2s -duration 5s`, with PostgreSQL 18 from conda-forge. The plot has PostgreSQL's runs beside 9da1309e.

| Load | Measure | 6d4c551 | PostgreSQL beside it | 9da1309e | PostgreSQL beside it |
|---|---|---|---|---|---|
| Batching peak | Calls/s | 92,668; 82,389; 95,116 | 118,985; 90,675; 116,897 | 105,492; 110,739; 115,690 | 103,867; 101,062; 116,964 |
|  | Server CPU per call, µs | 30.9; 34.8; 29.8 | 23.9; 31.2; 24.2 | 27.0; 25.3; 23.9 | 27.4; 28.3; 24.2 |
|  | GET p99, ms | 24.1; 26.6; 22.2 | 8.2; 9.6; 9.2 | 21.8; 21.4; 19.7 | 9.2; 9.4; 8.3 |
|  | PUT p99, ms | 28.9; 39.0; 29.4 | 68.2; 92.1; 66.9 | 33.9; 31.3; 29.4 | 78.5; 86.7; 73.9 |
|  | LIST p99, ms | 31.3; 37.4; 29.4 | 9.1; 10.2; 10.8 | 23.2; 23.6; 21.4 | 9.4; 9.6; 11.1 |
| Independent peak | Calls/s | 42,702; 33,327; 34,417 | 25,096; 21,093; 22,390 | 60,812; 60,439; 54,698 | 22,495; 23,730; 21,172 |
|  | Server CPU per call, µs | 49.7; 73.8; 70.0 | 111; 134; 124 | 43.2; 43.7; 48.5 | 124; 117; 133 |
|  | GET p99, ms | 4.8; 6.7; 7.0 | 5.6; 6.6; 6.2 | 3.2; 3.3; 3.8 | 5.8; 5.7; 6.3 |
|  | PUT p99, ms | 7.6; 9.8; 10.4 | 38.2; 47.6; 43.1 | 7.0; 7.3; 8.7 | 47.6; 44.8; 47.6 |
|  | LIST p99, ms | 5.2; 7.0; 7.0 | 7.1; 8.0; 7.7 | 3.4; 3.5; 4.2 | 6.6; 6.8; 8.3 |
| 10,000 calls/s | Server CPU per call, µs | 151; 131; 175 | 185; 201; 195 | 131; 132; 129 | 191; 197; 196 |
|  | GET p99, ms | 2.8; 2.7; 2.3 | 0.98; 1.09; 1.35 | 1.86; 2.5; 1.79 | 1.06; 1.27; 1.04 |
|  | PUT p99, ms | 3.9; 3.7; 3.1 | 3.7; 4.4; 5.0 | 3.3; 3.8; 2.8 | 4.1; 4.6; 4.3 |
|  | LIST p99, ms | 3.7; 3.1; 2.7 | 1.30; 1.47; 1.69 | 2.4; 2.7; 2.0 | 1.30; 1.44; 1.33 |
|  | Send lag p99, ms | 0.39; 0.42; 0.55 | 0.29; 0.28; 0.38 | 0.61; 1.33; 0.56 | 0.33; 0.35; 0.30 |

## etcd

`bench-etcd -objects 200000 -rounds 1 -warmup 2s -duration 4s`, with etcd 3.7.4. 6d4c551 did not run. The ratio is below the [2.4 of an earlier release](earlier-figures.md#one-cell-against-etcd),
which was measured on another machine and before the benchmark warmed etcd's caches.

| Measure | 9da1309e | Batched etcd | Unbatched etcd |
|---|---|---|---|
| Calls/s | 152,688; 154,817; 148,721 | 71,658; 70,169; 72,881 | 39,576; 38,305; 38,297 |
| Server CPU per call, µs | 23.7; 23.3; 24.7 | 53.1; 57.9; 55.4 | 119; 124; 124 |
| GET p99, ms | 14.6; 13.5; 13.2 | 31.3; 34.6; 28.9 | 110; 115; 110 |
| PUT p99, ms | 20.5; 22.7; 17.5 | 23.6; 23.2; 21.0 | 93.9; 90.2; 69.6 |
| LIST p99, ms | 16.2; 14.9; 14.3 | 32.5; 34.6; 28.9 | 108; 108; 95.8 |

## b5bbf82

Each build ran its own generator. That of b5bbf82 also needs `--echo-duration 0s`. No call failed, and no run was void.

```sh
taskset -c 0-11 cellindex dev --nodes 6 --cells 16 &
taskset -c 12-31 cellindex bench preload --objects 2000000
taskset -c 12-31 cellindex bench --objects 2000000 --skip-preload --warmup 3s --duration 8s --rate 37500    # then --rate 0
```

b5bbf82 preloads by PUT and 9da1309e by import, so their caches and tables differ at the start.

| Load | Measure | b5bbf82 | 9da1309e |
|---|---|---|---|
| 37,500 calls/s | Calls/s | 37,646; 37,348; 37,530 | 37,429; 37,609; 37,672 |
|  | Node CPU per call, µs | 206; 212; 222 | 108; 107; 107 |
|  | GET p50, ms | 0.75; 0.95; 0.83 | 0.94; 0.87; 0.82 |
|  | GET p99, ms | 6.4; 6.0; 7.0 | 5.2; 4.1; 4.3 |
|  | PUT p50, ms | 2.3; 2.6; 2.5 | 2.3; 2.2; 2.1 |
|  | PUT p99, ms | 203; 8.6; 12.1 | 7.9; 6.4; 6.8 |
| Peak | Calls/s | 183,737; 162,405; 170,990 | 229,774; 232,447; 239,442 |
|  | Node CPU per call, µs | 60.4; 68.6; 64.5 | 45.8; 45.3; 43.6 |
|  | GET p50, ms | 3.8; 4.2; 3.9 | 3.2; 3.2; 3.1 |
|  | GET p99, ms | 15.5; 17.0; 15.7 | 9.4; 8.9; 8.9 |
|  | PUT p50, ms | 7.4; 8.5; 7.8 | 5.9; 6.1; 5.8 |
|  | PUT p99, ms | 20.4; 25.0; 21.9 | 14.0; 13.2; 13.0 |

## Change feed

`bench-change-feed -rounds 1` at 9da1309e.

| Measure | Without a feed | With a feed | Ratio of the medians |
|---|---|---|---|
| Node CPU per PUT at 1,000 calls/s, µs | 547; 567; 747 | 563; 600; 593 | 1.05 |
| The same at the peak | 20.6; 21.7; 23.6 | 23.6; 27.4; 26.2 | 1.21 |
| From the start of a PUT to its reader, p99, ms | | 2.1; 2.2; 2.0 | |
| Catching up, changes/s of one reader | | 421,239; 333,360; 377,441 | |
| The same per CPU-second of the nodes | | 815,448; 622,982; 711,348 | |

## Not repeated

The interfaces, the disk bytes of a full cell, and the operations near capacity. The manual names the commit of each. These results of
[the changes for rebuilds](rebuild-near-capacity.md#the-confirmation-failed), at about c5c5ed55, have no other record:

| Event | Failed calls | p99 over the steady p99 |
|---|---|---|
| Move, at 65% | 0; 0; 0 | 20; 1.6; 2.1 |
| Manual split, at 65% | 0; 0; 0 | 1.3; 3.4; 1.5 |
| Loss of a zone, at 50% | 0; 0; 0 | 9.0; 13; 3.7 |
| `BenchmarkFloodedNeighbor`, on a busy machine | 0; 0; 0 | Other cells 8.2; 5.2; 6.2. The same cell 11; 9.2; 10 |

## After the spin's removal, at 04540e14

A third VM, whose host delayed no run by over 8 vCPU-seconds. `bench-cpu-per-call -connect-time 3s -warmup 4s -duration 7s`, alternating. No run was void. These replace the rows above in the manual.

| Load | Measure | 6d4c551 | 04540e14 | Ratio of the medians |
|---|---|---|---|---|
| Peak | Calls/s | 89,897; 111,489; 122,757 | 131,637; 128,541; 134,138 | 1.18 |
| 24,000 | Node CPU per call, µs | 221; 214; 216 | 175; 173; 176 | 0.81 |
| | Client CPU per call, µs | 167; 161; 160 | 140; 141; 145 | 0.88 |
| 43,800 | Node CPU per call, µs | 156; 152; 158 | 139; 147; 146 | 0.94 |
| | GET p99, ms | 7.0; 5.4; 5.5 | 3.8; 3.7; 4.5 | 0.68 |
| | PUT p99, ms | 11.7; 9.0; 9.8 | 7.3; 8.2; 10.2 | 0.84 |
| 65,400 | Node CPU per call, µs | 125; 123; 124 | 125; 127; 140 | 1.03 |
| | GET p99, ms | 9.8; 10.4; 10.0 | 5.1; 6.2; 7.9 | 0.62 |
| | PUT p99, ms | 18.2; 21.8; 19.0 | 12.7; 16.5; 28.9 | 0.87 |

| `bench-postgresql`, as above | 04540e14 | PostgreSQL | Ratio of the medians |
|---|---|---|---|
| Batching peak, calls/s | 127,432; 117,054; 93,994 | 127,733; 112,389; 109,700 | 1.04; the pairs have 1.00, 1.04 and 0.86 |
| Independent peak, calls/s | 52,566; 55,527; 57,669 | 23,006; 23,442; 24,010 | 2.37 |
| GET p99 at 10,000 calls/s, ms | 1.86; 1.94; 1.69 | 1.20; 0.94; 1.09 | 1.71 |
| LIST p99 at that rate, ms | 2.52; 2.28; 2.23 | 1.53; 1.22; 1.35 | 1.69 |
