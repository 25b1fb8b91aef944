// Package backup is the part of the backup that spans cells: the changes of the retention settings, the
// status, the copies of the routing map, and the routing of bucket restores.
//
// It reads the region through an Observation, and reaches the control cell only through a Leadership. Its
// calls to the backup stores therefore delay no round of that cell.
package backup
