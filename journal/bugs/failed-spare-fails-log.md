# One failed creation of a spare failed the log later

A reviewer of the code suspected it, and an independent tester of the core saw a journal fail about a second after a shortage of descriptors had
ended. No call failed.

**Cause.** The error of a spare's creation was kept, and returned when the segment was full.

**Fix.** An attempt that failed while the segment had room is repeated once it is full. Only the failure of that attempt fails the log. Repeating it
for every record would create a file per write on a full disk.

The tester's case had no script, so only the unit test was rerun. **Test.** `TestLogOutlivesAnEarlierFailureToCreateASpare`.
