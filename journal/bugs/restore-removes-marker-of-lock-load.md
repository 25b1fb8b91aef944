# The lock check took a restore's effect for a wrong refusal

CI found it: `TestLocksSurviveRacingRestoresFailoversAndTheLossOfEveryReplica` failed once, with "version … failed the
conditions of its expiry, which hold: version … is the latest of key "key-1", but if_noncurrent is set".

**Cause.** The check was wrong, and no lock was lost. The load adds a delete marker, and then deletes the locked version with
`if_noncurrent`. The test restores the bucket to an earlier time meanwhile. A restore between the two calls removes the marker
and keeps the locked version, which is then the latest, so `PRECONDITION_FAILED` is the right answer. cc5e1e73 did not have this
kind of removal, which is why it never failed there.

**Evidence.** With a temporary pause of 150 ms between the two calls, 6 runs reported that violation 7 times. With the same pause
and the new check, 18 runs reported none, so the marker was gone each time.

**Fix.** In the two tests with restores, a refused expiry looks up its marker. If the answer is `NO_SUCH_VERSION`, the load repeats
the whole expiry, which must then pass its conditions. Any other answer, or none, is still a violation, and so is a refusal in a run
without restores.

| Option | Verdict |
|---|---|
| Accept `PRECONDITION_FAILED` during restores | Weaker: it would hide a wrong `if_match_write_id` after a restore |
| Check the markers at the end of the run | Weaker: later restores remove most markers |
