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
//	outcome  flags (1), the expiry time (8) if it is dated, the hash of an offered
//	       location (4) if it is flagged, an encoded Response or Error
//
// The table only selects the pages to read. It never decides that two results are the same.
//
// A page expires by cell time, which the caller supplies. A dated result also expires by
// the time of its span, so a copy that a move has left in another cell never outlives it.
package dedup
