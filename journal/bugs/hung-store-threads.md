# Threads blocked in a hung backup directory

**Case:** `hung-store-threads`.

**Found by** an independent tester of large requests and states.

**Symptom.** While the file system of a `file://` store did not answer, a node gained about one thread per second. Go ends a process at 10,000.

**Cause.** Each timeout abandoned a goroutine in its system call, and nothing counted them.

**Fix.** The process counts abandoned calls. With 4 for a path, or 64 for a store, further calls fail without a system call until one
returns. One limit alone would let a single hung file block the whole store.

**Cost.** If the blocked calls never return, as after a lazy unmount, the node needs a restart to use that directory again. The error says so.

**Test.** `TestBlockedCallsToADirectoryAreBounded`.
