//go:build !linux

package raftlog

import "github.com/cockroachdb/pebble/v2/vfs"

func newDataSyncer(vfs.FS) dataSyncer { return blockingSyncer{} }
