# A large version could not be imported over a slow link

**Found by** an independent tester of imports (`import-large-version-slow-link`).

**Symptom.** An object with 10,000 parts (1.6 MB) failed at 256 kbit/s with "the caller was idle for 30s", although that is above the stated lowest rate.
2a452cb has it.

**Cause.** A version is one message, and the node's idle timeout covered its whole transfer. gRPC shows no progress within a message.

**Fix.** The client announces the size of its largest segment in a header. Both ends allow 10 s for each further 64 KiB. The reproduction and its control pass.
A longer idle timeout for every batch was rejected, because a stopped caller would hold its slot that long.

**Cost.** A caller that stops within such a batch holds its slot longer. Both the command and the node must be upgraded.

**Test.** `TestImportOfALargeVersionGetsTimeForItsSize` failed without the fix. The tests' gRPC server now permits keepalive pings, as a node does.
