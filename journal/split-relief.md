# Relief of a busy cell by a split

## Problem

A saturated 1-core cell was relieved after about 27 s, against a target of 10 s, and one run of five did not split within 60 s ([partitions](partitions.md)).
