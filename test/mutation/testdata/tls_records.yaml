NonceIsRepeated:
  package: internal/rpc/tlsrecord
  original: k.sequence++
  replacement: _ = k.sequence
  tests: TestOpenerDeliversNothingFromAChangedRecordOn

SessionTicketUsesTheFirstNonce:
  package: internal/rpc/tlsrecord
  original: tls.VersionTLS13, true, h
  replacement: tls.VersionTLS13, false, h
  tests: TestServerExchangesDataAndKeyUpdatesWithCryptoTLS

ForgedRecordIsSkipped:
  package: internal/rpc/tlsrecord
  original: return errForgedRecord
  replacement: return nil
  tests: TestOpenerDeliversNothingFromAChangedRecordOn
