# The time of .ci/run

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

## Result

| Run | Total | Lint | CPU |
|---|---|---|---|
| Before | 16 min 38 s | 413 s | 1,770 s |
| After, with more tests, one of which failed without ending the run early | 13 min 5 s | 311 s | 1,427 s |
| After, on a later commit | 14 min 16 s | 352 s | 1,561 s |

The aim of 12 minutes is missed. The cores are over 90% busy, so more overlap gains little. The largest remaining item outside the
product is the lint of the gateway and the etcd benchmark, about 150 s, which includes compiling their dependencies.
