# The restart script and `cell-limits` exited 0 without an effect

**Cases:** `restart-script-hides-refusal`, `call-limit-cannot-be-removed`.

An independent tester of operations ran the manual's rolling restart while a node was down. It exited 0 after no node.
`automation cell-limits` with a limit of 0 also exited 0, and kept the limit.

**Causes.** The script had `set -e` without `pipefail`; no other script of the manual pipes a command's result. In a request, a
limit of 0 meant "unchanged".

**Fixes.** The script sets `pipefail`. `--calls-per-second 0` sends `removes_call_rate_limit`, and fails if the leader has ignored
it. `--records 0` is a usage error. Making the fields optional would have changed their Go types.

**Tests.** `test/maintenance/false_success_test.go`.
