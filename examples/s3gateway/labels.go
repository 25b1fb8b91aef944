package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

var (
	errOtherOwner   = errors.New("location belongs to another key")
	errUnknownOwner = errors.New("garbage record names no owner")
)

// owner is a key that may read and release a location. It has no bucket ID, which a read does not
// return, and which changes when a bucket is imported under its own name.
type owner struct{ Account, Bucket, Key string }

// label stays with a blob. It holds what the collector needs to ask the index about the location.
type label struct {
	owner
	BucketID       string
	CommitDeadline int64
	HistoryID      uint64
	// CoOwners are further keys that reference the blob, as after an import. They have no CoOwners themselves.
	CoOwners []label `json:",omitempty"`
	// IsInferred marks the label of an older blob, which labelOlderBlobs may not have completed.
	IsInferred bool `json:",omitempty"`
}

// ownersMutex serializes the changes of existing labels in ownersDirectory.
var ownersMutex sync.Mutex

// listOwners returns a label for each owner.
func (l label) listOwners() []label {
	coOwners := l.CoOwners
	l.CoOwners = nil
	return append([]label{l}, coOwners...)
}

// joinOwners reverses listOwners. owners must not be empty.
func joinOwners(owners []label) label {
	joined := owners[0]
	joined.CoOwners = owners[1:]
	return joined
}

// matchesLabel lets an empty Key, as in a garbage record of data format 1, match every key of its bucket.
func (o owner) matchesLabel(stored label) bool {
	return stored.owner == owner{o.Account, o.Bucket, cmp.Or(o.Key, stored.Key)}
}

// newLabel returns the label for a write that starts after the index has returned bucket.
func newLabel(writer owner, bucket *cellindexv1.GetBucketResponse) label {
	return label{
		owner: writer, BucketID: bucket.Bucket.BucketId,
		CommitDeadline: bucket.SpanTime + int64(callTimeout), HistoryID: bucket.HistoryId,
	}
}

// readOwners returns none for a blob without a label, as written before ownersDirectory existed.
func (s blobStore) readOwners(location string) ([]label, error) {
	if !locationPattern.MatchString(location) {
		return nil, fmt.Errorf("%q: %w", location, errForeignLocation)
	}
	switch stored, err := s.readLabel(ownersDirectory, location); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	default:
		return stored.listOwners(), nil
	}
}

// checkReader lets every key read a blob whose write has left no label.
func (s blobStore) checkReader(location string, reader owner) error {
	owners, err := s.readOwners(location)
	if err != nil || isOlderBlob(owners) || slices.ContainsFunc(owners, reader.matchesLabel) {
		return err
	}
	return fmt.Errorf("%q: %w", location, errOtherOwner)
}

// listRemainingOwners returns the owners of location other than releaser, which must be exactly one of them.
func (s blobStore) listRemainingOwners(location string, releaser owner) ([]label, error) {
	owners, err := s.readOwners(location)
	remaining := slices.DeleteFunc(slices.Clone(owners), releaser.matchesLabel)
	switch matchCount := len(owners) - len(remaining); {
	case err != nil || len(owners) == 0 || matchCount == 1:
		return remaining, err
	case releaser == owner{} || matchCount > 1:
		return nil, fmt.Errorf("%q: %w", location, errUnknownOwner)
	default:
		return nil, fmt.Errorf("%q: %w", location, errOtherOwner)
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
