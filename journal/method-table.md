# One table of API methods

**Problem.** `PutObjectTagging` appeared in 12 hand-written files, and 13 type switches inspected requests. Several had a
silent default: a new write was admitted on a full disk, left cached bucket listings stale, offered no location, cost one
lookup, and passed validation unchecked.

**Decision.** What follows from the `.proto` file is generated by `internal/rpc/methodgen`: the envelopes and their
accessors, the client's methods, and the gRPC and Connect handlers. What needs a decision is a row of
`internal/cell/index/methods.go`. Rows are calls with positional, typed arguments, so a missing column does not compile,
and a new column forces a decision for every method. A test finds a missing row or one of the wrong kind.

| Option | Why not |
|---|---|
| Rows as keyed struct literals | An omitted field is a silent default again. Go also infers no type arguments for a generic function in a literal |
| All columns as options in `index.proto` | The client would carry the server's policy, and handlers cannot be named there |
| A plugin of buf | The test for current code would need buf. The generator parses buf's Go output instead, which has the comments |
| A generator that imports the API package | It does not compile while the generated file is out of date |
| Handlers that take `*bucketReader` | An indirect call moves it to the heap, so they take it by value |

Three lists stay outside the table. `Request.IsObjectRead` is needed by the client, and its default, the leader, is safe.
`RecycleResponse` and the JSON writer only select faster code. The leader's own handling of `FetchGarbage` stays in
`internal/cell`.

**Speed.** Old and new binaries ran alternately on one pinned core of a machine with a load average of 40 to 230, so single
times vary twofold. Allocations per call were equal in every benchmark.

| Benchmark, ns per call | Runs | Old: minimum, median | New: minimum, median |
|---|---|---|---|
| A call's accessors, validation and GET of one key | 40 | 856, 1,463 | 791, 1,375 |
| The same with a PUT | 40 | 1,947, 3,309 | 1,865, 3,113 |
| The same with `GetBucket` | 40 | 993, 1,351 | 929, 1,465 |
| The same with `ListObjectVersions` | 40 | 2,939, 4,523 | 2,953, 4,897 |
| `BenchmarkRequestPath`, 16 calls in flight | 5 | 8,839, 9,466 | 7,422, 8,794 |
| `BenchmarkRequestPath`, 512 calls in flight | 5 | 5,500, 6,801 | 4,820, 6,282 |
| `BenchmarkCalls/Get` | 12 | 1,740, 2,108 | 1,852, 2,156 |
| `BenchmarkCalls/Overwrite` | 12 | 5,767, 6,677 | 6,020, 7,559 |

The first four come from a temporary benchmark. The last row was also worse in an earlier set of five runs (medians 10,186
and 11,221), so it was profiled: the accessors and the dispatch took 3.4% of the samples before and 2.2% after. The old
accessors each built a struct of all common fields. The comparison should be repeated on an idle machine.
