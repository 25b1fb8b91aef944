package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

var (
	errOtherOwner   = errors.New("location belongs to another key")
	errUnknownOwner = errors.New("garbage record names no owner")
)

// owner is the only key that may read or free a location. It has no bucket ID, which a read does not
// return, and which changes when a bucket is imported under its own name.
type owner struct{ Account, Bucket, Key string }

// label stays with a blob. It holds what the collector needs to ask the index about the location.
type label struct {
	owner
	BucketID       string
	CommitDeadline int64
	HistoryID      uint64
}

// newLabel returns the label for a write that starts after the index has returned bucket.
func newLabel(writer owner, bucket *cellindexv1.GetBucketResponse) label {
	return label{writer, bucket.Bucket.BucketId, bucket.SpanTime + int64(callTimeout), bucket.HistoryId}
}

// checkOwner passes a blob without a label, as written before ownersDirectory existed.
// An empty actual.Key, as in a garbage record of data format 1, matches every key of its bucket.
func (s blobStore) checkOwner(location string, actual owner) error {
	if !locationPattern.MatchString(location) {
		return fmt.Errorf("%q: %w", location, errForeignLocation)
	}
	expected, err := s.readLabel(ownersDirectory, location)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case actual == owner{}:
		return fmt.Errorf("%q: %w", location, errUnknownOwner)
	case expected.owner != owner{actual.Account, actual.Bucket, cmp.Or(actual.Key, expected.Key)}:
		return fmt.Errorf("%q: %w", location, errOtherOwner)
	default:
		return nil
	}
}

func (s blobStore) readLabel(directory, name string) (stored label, err error) {
	encoded, err := os.ReadFile(s.getPath(directory, name))
	if err != nil {
		return label{}, err
	}
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return label{}, fmt.Errorf("parse %s: %w", s.getPath(directory, name), err)
	}
	return stored, nil
}

// receiveLabel returns the name of a durable file in incomingDirectory.
func (s blobStore) receiveLabel(content label) (name string, _ error) {
	encoded, err := json.Marshal(content)
	if err != nil {
		return "", err
	}
	file, err := s.receiveBlob(bytes.NewReader(encoded))
	return file.location, err
}

// replaceLabel is atomic and durable.
func (s blobStore) replaceLabel(directory, name string, content label) error {
	source, err := s.receiveLabel(content)
	if err != nil {
		return err
	}
	return s.moveIncoming(source, directory, name)
}

// linkFile keeps a file that already has the name. The link is durable after syncDirectory.
func (s blobStore) linkFile(sourceDirectory, source, directory, name string) error {
	if err := os.Link(s.getPath(sourceDirectory, source), s.getPath(directory, name)); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
