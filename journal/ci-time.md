# The time of .ci/run

> **Superseded:** CI now has 32 cores, and `.ci/run` sets no compiler flags.

It now also runs every simulation with the race detector, one
process per test, which took 2 min 58 s against 24 s without it (one run each on a shared machine).

## Problem

With a cold build cache on 2 cores, `.ci/run` must take less than 15 minutes. It took 16 min 38 s, and over half of that passed before
the first test. All runs here use `taskset` on a busy 32-core machine, where repeated builds differ by up to 20%.

```sh
GOCACHE=$(mktemp -d) GOLANGCI_LINT_CACHE=$(mktemp -d) taskset -c 6,7 .ci/run
```

## Changes

The tools' gains are CPU time, from one pair of runs that shared the same cores at the same time. Alternating runs showed only noise.

| Change | Gain |
|---|---|
| One version of `x/sys`, `x/net` and four other dependencies in all modules. Each module had compiled gRPC and the product again. | Lint of the two other modules: 199 to 143 s, measured together with the next two rows |
| No DWARF | 7% of a build |
| `GOGC=400` for the tools | 11% of a build, 28% of golangci-lint |
| Zstandard's C code at `-O0`. It is compiled twice, and no store uses it. | 38 s of CPU each time |
| `go test -vet=off`, since lint runs all of vet | Not measured alone |
| The gateway's tests run beside those on simulated time | Alone they left 84 of 190 core-seconds idle |

`go vet` takes about 30 s in the root module, and golangci-lint runs most of its analyzers again. It stays, because the linter can lag
behind the toolchain and skips generated code. The tests on real processes still run two packages at a time.

Installing golangci-lint, on a machine that lacks it, adds 103 s. The `apt-get` branch was run in a minimal Debian 12 root file system,
where it installed all four packages and `make check-alerts` then passed.

## First result

| Run | Total | Lint | CPU |
|---|---|---|---|
| Before | 16 min 38 s | 413 s | 1,770 s |
| After, with more tests, one of which failed without ending the run early | 13 min 5 s | 311 s | 1,427 s |
| After, on a later commit | 14 min 16 s | 352 s | 1,561 s |

With the linter's installation, that is still over the limit.

## Where the time goes

A wrapper given to `-toolexec` and `-exec` recorded the CPU time of each process. This run at f3b3fae took 13 min 49 s and 1,503 s of CPU,
and left 155 core-seconds idle. Compiling the linter would add about 170 s of CPU.

| Work | CPU, s |
|---|---|
| Tests | 492 |
| Compiling with the race detector | 251 |
| Compiling the root module without it | 170 |
| Compiling its tests without it, only for lint | 61 |
| Compiling the dependencies of the gateway and the etcd benchmark | 182 |
| Linking | 116 |
| `go vet` | 66 |
| golangci-lint, the C compiler and the `go` command, by subtraction | 165 |

The most expensive tests are those of the gateway (73 s), the simulation (52 s), `storage` (52 s) and `test/faults` (40 s). The profiles
of the gateway's tests and of the two slowest in `storage` showed little waste: 4 s in polling a directory.

## Further changes

| Change | Gain |
|---|---|
| The compiler, linker and vet collect garbage only at 1,500 MiB | 7% of a build, against `GOGC=400`. Through `-toolexec` it also reaches the builds inside `go test`, which ran with the default |
| The race build runs at low priority beside lint, and the unit tests beside those on simulated time | Idle core-seconds fell from 231 to 65 in the pair below |
| No optimization of the large dependencies of the two other modules | Their lint: 150 to 124 s, with the first row. The flags alone saved 17% of a build of `net/http` |
| The tests on real processes share one binary | 7 links fewer, of about 3 s each |
| `GOGC=400` for the simulation | 62 to 53 s of CPU |
| `-ldflags=-s` | 4.1 to 3.2 s for one link with the first row, nothing alone |

| Rejected | Reason |
|---|---|
| golangci-lint from conda-forge | It installs in 2 s instead of 114, but the newest build available was 2.12.2. Its `errcheck` misses an error that is received from a channel and dropped, and lint then fails on a `nolint` directive that 2.15.0 needs. Use it once 2.15.0 is available |
| Compiling the linter without optimization | Saves only 10% of its build |
| `GOMAXPROCS=1` for the compiler, or internal linking | Within the noise |
| Lint with `-race`, to share the compiled tests | Not built. It skips files tagged `!race`, and packages with `long` tests would still be compiled twice |

## Second result

All caches were cold except the module cache. The first two runs started together, on separate pairs of cores.

| Run | Compiles the linter | Total | CPU |
|---|---|---|---|
| Before | Yes, 125 s | 16 min 13 s | 1,715 s |
| After | Yes, 114 s | 13 min 3 s | 1,501 s |
| After, while the machine's load average was about 14 | No | 12 min 39 s | 1,452 s |
| The same, ended by a failed test before the last stage of about 90 s | Yes, 137 s | 12 min 22 s | 1,448 s |

The aim of 12 minutes with the linter is missed. The cores are 96% busy.

The failed test was `TestStoreLargerThanTheCacheIsReadOneBlockAtATime`, with a mean read of 16,687 bytes against a limit of 16,384. It
reads random keys, and also failed in 3 of 400 runs alone, without the race detector and the compiler flags of `.ci/run`.

## Adding the rclone test

The gateway's rclone test was skipped until `.ci/run` installed rclone. It passes with Debian's 1.60.1, whose installation took 12 s.
Both runs of this pair started together and compiled the linter, while the machine's load average fell from 33 to 17.

| Run | Total | CPU |
|---|---|---|
| Without rclone; two tests of the last stage failed | 14 min 20 s | 1,659 s |
| With it | 15 min 7 s | 1,737 s |

So the test adds about 48 s, which exceeds the limit on a machine this busy. Its 10,000 files stay, because it is a fault test. To offset a
part of that, the gateway's tests share the test binary, which saves three links, and `go vet` runs only in the module with generated code.
Their gain is not measured: other processes took a quarter of the two cores during the next run, which passed in 21 min 16 s.

A later cold run, with the new tests of scrubs and recoveries, passed in 15 min 0 s at a load average of 19 to 30. It did not compile the linter.

## Shards on 32 cores

At a925eb3c the run took 26.5 minutes of its 30. A profile of a simulation under the race detector is flat, with half of it in the detector's runtime, so the
tests stayed as they were, and only their schedule changed:

- `internal/node` and `internal/control` kept one core busy for 9 to 11 minutes each. `test/run-in-shards` now runs each package on simulated time in four processes.
- Each of 192 simulation tests had its own `go test`, which linked the binary again. They now share one.
- The longest package on real processes starts first, and the gateway's tests run beside them.

`TestFailoverSucceedsWithLongRoundTripsBetweenNodes` had failed 2 of 360 runs. At a925eb3c it passed 900 of 900, 300 of them as repetitions in three processes. No cause was found.

Two full runs each had one rare failure on real processes:

| Test | Failure | State |
|---|---|---|
| `TestExportOfAnArchiveOmitsTheWriteThatASuccessorDiscarded` | No node had the successor's term start, so the export was refused | The test waited for any file of term starts, which a slow first election also writes. That is the probable cause, and was not reproduced. It now waits for the successor's |
| `TestFullDisksRefuseOnlyNewDataUntilSpaceReturns` | The refusal had an unknown outcome, so the client had repeated an attempt | Unchanged. It passed 90 of 90 repetitions. A first attempt through a follower would explain it |
