package main

import (
	"errors"
	"os"
)

const (
	logSize      = 4 << 20
	logBlockSize = 4096
)

// commitLog takes callbacks, and runs each after a group commit of one block.
type commitLog chan func()

// startLog writes the whole file first, so that a commit changes no file metadata.
func startLog(path string) (commitLog, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	_, err = file.Write(make([]byte, logSize))
	if err := errors.Join(err, file.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	log := make(commitLog, 1024)
	go func() { exitOnError(log.commitGroups(file)) }()
	return log, nil
}

func (l commitLog) commitGroups(file *os.File) error {
	block := make([]byte, logBlockSize)
	for offset := int64(0); ; offset = (offset + logBlockSize) % logSize {
		group := []func(){<-l}
		for len(l) > 0 {
			group = append(group, <-l)
		}
		if _, err := file.WriteAt(block, offset); err != nil {
			return err
		}
		if err := syncData(file); err != nil {
			return err
		}
		for _, callback := range group {
			callback()
		}
	}
}
