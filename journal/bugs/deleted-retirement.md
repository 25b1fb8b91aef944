# A restore did not notice a deleted retirement or fork

**Case:** J7.

**Found by** the developers, who had listed it as a limit to save requests.

Without the record, a restore referenced freed locations. Each now has a second name below `mirror/`, and either counts.
Requiring an activation instead would refuse the backups of releases that wrote none. It costs one listing per read of
these records. Test: `TestRetirementAndForkOutliveTheirDirectories`.
