# A call that was refused before its decoding had no audit record

**Found by** an independent tester of clients and access.

**Symptom and cause.** A call which was refused before its decoding, as for its size, had no record.

**Fix.** The interceptors now see it without a request.

**Test.** `TestCallThatIsRefusedBeforeItsDecodingIsAudited`.
