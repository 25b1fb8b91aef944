// Package bucketrestore gives a bucket the versions that it had at an earlier time.
//
// The bucket's leader finds the cell that owned it then, reads that state from the backup, and passes it
// to cell.Leader.Restorer. It also reports the restores that have stopped before their last step.
package bucketrestore
