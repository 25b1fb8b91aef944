package main

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

// A blobStore is a directory that holds one file per location. One gateway
// process uses it at a time.
//
// Invariant: a file enters blobsDirectory only after its label is durable, and
// loses the label only once the index has accepted the location. So a crash at
// any step leaves each file incoming, labelled, or known to the index.
type blobStore string

const (
	incomingDirectory = "incoming"
	labelsDirectory   = "labels"
	blobsDirectory    = "blobs"
)

// locationPattern matches the output of rand.Text. It keeps a location that
// another writer put into the index from naming a file outside the store.
var locationPattern = regexp.MustCompile(`^[A-Z2-7]{26,}$`)

var errForeignLocation = errors.New("location was not written by this gateway")

type blob struct {
	location, etag string
	size           int64
}

// label holds what the collector needs to ask the index about a location.
type label struct {
	Account, Bucket, BucketID, Key string
	CommitDeadline                 int64
}

// openBlobStore removes the incoming files of an earlier process, which the
// index has never been offered.
func openBlobStore(directory string) (blobStore, error) {
	err := os.RemoveAll(filepath.Join(directory, incomingDirectory))
	for _, name := range []string{incomingDirectory, labelsDirectory, blobsDirectory} {
		err = errors.Join(err, os.MkdirAll(filepath.Join(directory, name), 0o700))
	}
	return blobStore(directory), errors.Join(err, syncDirectory(directory))
}

func (s blobStore) getPath(directory, name string) string {
	return filepath.Join(string(s), directory, name)
}

// receiveBlob writes content to a new location in incomingDirectory.
func (s blobStore) receiveBlob(content io.Reader) (blob, error) {
	location, digest := rand.Text(), md5.New()
	file, err := os.Create(s.getPath(incomingDirectory, location))
	if err != nil {
		return blob{}, err
	}
	size, err := io.Copy(io.MultiWriter(file, digest), content)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		s.discardIncoming(location)
		return blob{}, err
	}
	return blob{location: location, etag: fmt.Sprintf("%x", digest.Sum(nil)), size: size}, nil
}

// discardIncoming leaves a file that it cannot remove to the next start.
func (s blobStore) discardIncoming(location string) {
	_ = os.Remove(s.getPath(incomingDirectory, location))
}

// publishBlob labels an incoming location and makes it durable.
func (s blobStore) publishBlob(location string, owner label) error {
	encoded, err := json.Marshal(owner)
	if err != nil {
		return err
	}
	labelFile, err := s.receiveBlob(bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	if err := s.moveIncoming(labelFile.location, labelsDirectory, location); err != nil {
		return err
	}
	return s.moveIncoming(location, blobsDirectory, location)
}

func (s blobStore) moveIncoming(source, directory, name string) error {
	if err := os.Rename(s.getPath(incomingDirectory, source), s.getPath(directory, name)); err != nil {
		return err
	}
	return syncDirectory(s.getPath(directory, ""))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (s blobStore) open(location string) (*os.File, error) {
	if !locationPattern.MatchString(location) {
		return nil, fmt.Errorf("open %q: %w", location, errForeignLocation)
	}
	return os.Open(s.getPath(blobsDirectory, location))
}

// remove is idempotent. The removal is durable after syncDirectory.
func (s blobStore) remove(directory, location string) error {
	if !locationPattern.MatchString(location) {
		return fmt.Errorf("remove %q: %w", location, errForeignLocation)
	}
	if err := os.Remove(s.getPath(directory, location)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (s blobStore) readLabel(location string) (owner label, err error) {
	encoded, err := os.ReadFile(s.getPath(labelsDirectory, location))
	if err == nil {
		err = json.Unmarshal(encoded, &owner)
	}
	return owner, err
}
