# A callback that repeated a refused call

**Case:** `start-recursion`.

**Found by** an independent tester of garbage collection and retries.

**Symptom.** A process whose callbacks called `Start` again after each failure died with "stack overflow" 13 s after one cell stopped.

**Cause.** A refusal runs its callback on the stack of `Start`, so each repetition added frames.

**Fix.** A call that fails on a stack of over 512 frames runs its callback on a new goroutine, 100 ms later. Making every refusal
asynchronous was rejected, because callers use the immediate one as backpressure.

**Cost.** Each refusal walks the stack. On such a deep stack, the callback no longer precedes the return of `Start`.

**Test.** `TestClient_BoundsTheStackOfACallbackThatRepeatsARefusedCall`.
