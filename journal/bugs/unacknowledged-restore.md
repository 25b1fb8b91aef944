# A repeated region restore exited with 0 and changed nothing

- **Found by** an independent tester: after a restore by the previous release's CLI, a second `init --from-backup`
  exited with 0, and the region had the data of the first.
- **Cause.** The CLI took a missing acknowledgement for an interrupted command, and reported success.
- **Fix.** A repetition still prints the stored result. It exits with 1 if that names losses, and with 3 otherwise.
- **Rejected.** An expiry of the record: a second drill within that time would still exit with 0.
- **Cost.** The repetition of a command that was interrupted after it had created the region exits with 3.
- **Test.** `TestRepeatedInitAfterAnUnacknowledgedRestoreFails`.
