# Scans that merge the tables' blocks directly.

ScanIgnoresTheDeletedRangesOfATable:
  package: internal/storage
  original: '|| table.overlapsDeletedRange(scanned)'
  replacement: ''
  tests: TestScansOfManyTablesEqualTheModel

ScanPrefersTheOlderRun:
  package: internal/storage
  original: c.age < other.age
  replacement: c.age > other.age
  tests: TestScansOfManyTablesEqualTheModel

ScanRepeatsAKeyWithPebblesIterator:
  package: internal/storage
  original: s.position = append(s.position, 0)
  replacement: ''
  tests: TestScansOfManyTablesEqualTheModel

UnreadableBlockEndsItsRun:
  package: internal/storage
  original: 'found.Handle) != nil: c.state = keyUndecided'
  replacement: 'found.Handle) != nil: c.state = keyUnwritten'
  tests: TestScanReportsAnUnreadableBlockAfterItsFirstRows

ScanPassesTheEndOfASplitTable:
  package: internal/storage
  original: tableIndex, table, scanned.End
  replacement: tableIndex, table, c.bounds.End
  tests: TestScanMergesATableThatAnIngestionHasSplit
