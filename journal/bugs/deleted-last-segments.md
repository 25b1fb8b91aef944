# A restore did not notice deleted last segments

**Case:** J6.

**Found by** the developers, who had listed it as a limit to save requests.

A restore exited 0 without up to 10 s of uploaded writes, because a mark followed only every tenth upload. A mark now
follows each segment, before the leader reports it or lets a move rely on it. At the default interval that raises the
PUTs by 82%, and adds one DELETE per segment. Test: `TestDeletedLastSegmentIsALoss`.
