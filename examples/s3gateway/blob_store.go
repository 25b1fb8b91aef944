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
	"strings"
)

// A blobStore is a directory that holds one file per location. One gateway
// process uses it at a time.
//
// Invariant: a file enters blobsDirectory only after its label is durable, and
// loses the label only once the index has accepted the location. So a crash at
// any step leaves each file incoming, labelled, or known to the index.
type blobStore struct {
	directory string
	// locationPrefix identifies the store in its locations. It is empty if the directory has no prefixFile.
	locationPrefix string
}

const (
	incomingDirectory = "incoming"
	labelsDirectory   = "labels"
	blobsDirectory    = "blobs"
	prefixFile        = "location-prefix"
)

// locationPattern matches a locationPrefix and the output of rand.Text. It keeps a location that
// another writer put into the index from naming a file outside the store, or one with too long a name.
var locationPattern = regexp.MustCompile(`^([A-Z2-7]{1,64}-)?[A-Z2-7]{26,128}$`)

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
	store := blobStore{directory: directory}
	err := os.RemoveAll(store.getPath(incomingDirectory, ""))
	if err := errors.Join(err, os.MkdirAll(store.getPath(incomingDirectory, ""), 0o700)); err != nil {
		return blobStore{}, err
	}
	if store.locationPrefix, err = store.loadLocationPrefix(); err != nil {
		return blobStore{}, err
	}
	for _, name := range []string{labelsDirectory, blobsDirectory} {
		err = errors.Join(err, os.MkdirAll(store.getPath(name, ""), 0o700))
	}
	return store, errors.Join(err, syncDirectory(directory))
}

// loadLocationPrefix creates prefixFile in a store that has no blobsDirectory yet.
func (s blobStore) loadLocationPrefix() (string, error) {
	stored, err := os.ReadFile(s.getPath("", prefixFile))
	if err == nil && !locationPattern.MatchString(string(stored)+rand.Text()) {
		return "", fmt.Errorf("%s has %q, expected a prefix of the names in blobs/", s.getPath("", prefixFile), stored)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return string(stored), err
	}
	if _, err := os.Stat(s.getPath(blobsDirectory, "")); !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	prefix := rand.Text()[:8] + "-"
	file, err := s.receiveBlob(strings.NewReader(prefix))
	if err != nil {
		return "", err
	}
	return prefix, s.moveIncoming(file.location, "", prefixFile)
}

func (s blobStore) getPath(directory, name string) string {
	return filepath.Join(s.directory, directory, name)
}

// receiveBlob writes content to a new location in incomingDirectory.
func (s blobStore) receiveBlob(content io.Reader) (blob, error) {
	location, digest := s.locationPrefix+rand.Text(), md5.New()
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

// freeBlob is like remove, but an absent file counts as freed only if this store has written location.
func (s blobStore) freeBlob(location string) error {
	if match := locationPattern.FindStringSubmatch(location); match != nil && match[1] != s.locationPrefix {
		if _, err := os.Stat(s.getPath(blobsDirectory, location)); errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("free %q: %w", location, errForeignLocation)
		}
	}
	return s.remove(blobsDirectory, location)
}

func (s blobStore) readLabel(location string) (owner label, err error) {
	encoded, err := os.ReadFile(s.getPath(labelsDirectory, location))
	if err == nil {
		err = json.Unmarshal(encoded, &owner)
	}
	return owner, err
}
