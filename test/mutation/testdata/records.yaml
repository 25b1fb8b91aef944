ConfigurationIsWrittenBeforeItsProtocolVersion:
  package: internal/cell/index
  original: if stored.Revision != 0 || b.protocolVersion >= configurationProtocolVersion {
  replacement: if true {
  tests: TestEachRecordKindIsWrittenFromItsProtocolVersion

ConfigurationOutlivesItsBucket:
  package: internal/cell/index
  original: '&deletionRule{apply: (*bucketDeletion).deleteConfiguration}'
  replacement: '&deletionRule{}'
  tests: TestBucketDeletionTreatsEachRecordKindAsItsRuleSays

RestoreKeepsAVersionWithTheSameSequence:
  package: internal/cell/index
  original: other.sequence == restored.sequence && !isRemoved(&other)
  replacement: 'false'
  tests: TestRestoreReplacesAVersionWithItsSequenceAndAnotherID

TaggingBypassesVersionChanges:
  package: internal/cell/index
  original: 'change.before, change.after = &target, &updated'
  replacement: >-
    b.set(b.encodeEntryKey(key, &updated), updated.encode(b.valueBuffer));
    change.before, change.after = &target, &updated
  tests: TestExtendedAttributesSurviveEveryChangeOfTheirVersion
