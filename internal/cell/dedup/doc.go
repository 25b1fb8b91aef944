// Package dedup retains the results of mutations, so that a retry gets the first
// result and changes nothing.
//
// The results of one log entry that expire together share one storage key, a
// page, and expired pages are deleted by range. A result therefore costs neither
// a key nor a tombstone of its own. Only the leader keeps a hash table from
// request to page, so a first attempt is recognized without a storage read.
//
//	key    Keyspace, expiry slot (4 bytes), entry sequence (4 bytes)
//	value  for each result: routing key (16), request hash (16), fingerprint (8),
//	       uvarint length, outcome
//	outcome  a kind byte, then an encoded Response or Error
//
// Times are cell times, which the caller supplies.
package dedup
