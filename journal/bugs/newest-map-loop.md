# A changing map kept recoveries from starting

**Found by** the developers, in the code, and shown with whole nodes on simulated time.

**Symptom.** One node was silent, and the routing map changed twice a second, as it can in a drain. The observation with which each recovery,
backup command and dispute starts ran until its deadline. It then returned no report and no error.

**Cause.** `CollectWithNewestMap` repeated until the map was the same before and after a collection of reports. A silent node makes each take 2 s.

**Fix.** It repeats only after a node has reported for the first time. Only such a node can hold a newer map from before the call. A later
change could also follow the return, so the callers check for it when they store their fence. An expired context is an error.

A fixed number of attempts was rejected: the last could miss the map of a node that the previous map did not list.

**Cost.** None. **Test:** `TestRegionIsObservedWhileANodeIsSilentAndTheMapKeepsChanging`.
