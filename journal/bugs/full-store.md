# A full store could not be emptied

**Case:** `full-store`.

**Found by** an independent tester of recoveries.

**Symptom.** The operator shortened the window to make room. Nothing was deleted, so the backup stayed stalled.

**Cause.** Only a new snapshot, which needs room, started the expiry. A store without room for even a small file also
failed the command itself.

**Fix.** A failed upload runs the expiry, if a snapshot would expire. A shorter window needs no new activation record.

**Wrong guess.** That alone deleted nothing with windows below an hour: to survive a wrong clock, the expiry counts no
interval as longer than the window. It now also counts the monotonic time for which the newest snapshot has stood.

**Cost.** Two listings per failed attempt.

**Test.** `TestShorterWindowMakesRoomInAFullStore`.
