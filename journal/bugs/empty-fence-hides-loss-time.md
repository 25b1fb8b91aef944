# A fence without details hid the time of a recovery

**Found by** an independent tester of [an earlier fix](upgrade-drops-loss-time.md) (`empty-fence-hides-loss-time`).

**Symptom.** The only upgraded node ran a recovery, and was down while the cell's voters were upgraded. An import later accepted a freed location.

**Cause.** A leader without a fence creates one with only its incarnation. Two fences of one incarnation merged only their claims, a later fence replaced
an earlier one, and the digest omitted `V3Recoveries`.

**Fix.** Those records are a set that only grows: every merge keeps those of both fences, whatever their incarnations, and the digest covers them.

`Forks` and `PreviousNodes` are still not merged, because two recoveries can propose one incarnation with different values. Their absence makes a
recovery require `--accept-freed-locations`, so it hides nothing.

**Cost.** A merge copies each received fence. Until a node with the records is reachable again, the region lacks them, as after a recovery by the previous release.

**Test.** `TestV3RecoveriesSurviveMergesInAnyOrder` failed without the fix.
