UncommittedEntriesAreShipped:
  package: internal/replica
  original: lastIndex = min(r.log.appliedIndex, r.log.lastIndex)
  replacement: lastIndex = r.log.lastIndex
  tests: TestReadEffectsOmitsUncommittedEntries
