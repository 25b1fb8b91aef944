# A power loss returned a repaired cell to its joint configuration

An independent tester of recoveries ran `cell recover`, waited until `status` showed three healthy voters, cut the power, and started two of
the voters. The cell had no leader for 100 s.

## Cause

A replica applies a configuration once it knows that it is committed, and syncs a commit index only with a later entry. The entry that leaves
the joint configuration of {A, B} and {A, B, C} was the last of an addition. Until the next entry, A and C restarted in the joint
configuration, whose old half needs B. A replacement was not affected, because the removal of the old member follows.

## Fix

A leader that applies the end of a joint configuration commits an empty entry, and reports the joint descriptor until then. Every majority
then has a log with that entry and its commit index, and the replica with the longest log can win an election.

Syncing the commit index alone was rejected: no response tells the leader that a follower has done so.

## Cost

One more entry for each change of the voters. A power loss during the change still needs a majority of the old voters and one of the new.

## Test

`TestReportedThirdVoterSurvivesAPowerLossWithoutAnyOneVoter`.
