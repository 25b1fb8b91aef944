package main

import (
	"cmp"
	"crypto/md5"
	"crypto/rand"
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
// Invariant: a file enters blobsDirectory only after its label is durable in ownersDirectory and in
// unresolvedDirectory. The label leaves the second only once the index has accepted the location.
// So a crash at any step leaves each file incoming, unresolved, or known to the index.
type blobStore struct {
	directory string
	// locationPrefix identifies the store in its locations. It is empty if the directory has no prefixFile.
	locationPrefix string
}

const (
	incomingDirectory = "incoming"
	blobsDirectory    = "blobs"
	// ownersDirectory has the label of each blob, under the name of its location.
	ownersDirectory = "owners"
	// unresolvedDirectory has links to the labels whose locations the index may lack. A name is
	// a location, optionally followed by historySeparator and a history ID.
	unresolvedDirectory = "labels"
	historySeparator    = "."
	// historiesDirectory has a file for each bucket name that has had a blob.
	historiesDirectory = "histories"
	prefixFile         = "location-prefix"
)

// locationPattern matches a locationPrefix and the output of rand.Text. It keeps a location that
// another writer put into the index from naming a file outside the store, or one with too long a name.
var locationPattern = regexp.MustCompile(`^([A-Z2-7]{1,64}-)?[A-Z2-7]{26,128}$`)

var errForeignLocation = errors.New("location was not written by this gateway")

type blob struct {
	location, etag string
	size           int64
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
	for _, name := range []string{unresolvedDirectory, ownersDirectory, historiesDirectory, blobsDirectory} {
		err = errors.Join(err, os.MkdirAll(store.getPath(name, ""), 0o700))
	}
	return store, errors.Join(err, store.syncDirectories(""))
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
func (s blobStore) publishBlob(location string, content label) error {
	if err := s.registerBucket(content); err != nil {
		return err
	}
	labelFile, err := s.receiveLabel(content)
	if err != nil {
		return err
	}
	defer s.discardIncoming(labelFile)
	for _, directory := range []string{unresolvedDirectory, ownersDirectory} {
		err := cmp.Or(s.linkFile(incomingDirectory, labelFile, directory, location), s.syncDirectories(directory))
		if err != nil {
			return err
		}
	}
	err = s.moveIncoming(location, blobsDirectory, location)
	if errors.Is(err, fs.ErrNotExist) { // The write has stalled until the collector has resolved it.
		err = errors.Join(err, s.removeFile(ownersDirectory, location))
	}
	return err
}

func (s blobStore) moveIncoming(source, directory, name string) error {
	if err := os.Rename(s.getPath(incomingDirectory, source), s.getPath(directory, name)); err != nil {
		return err
	}
	return s.syncDirectories(directory)
}

func (s blobStore) syncDirectories(names ...string) error {
	for _, name := range names {
		directory, err := os.Open(s.getPath(name, ""))
		if err != nil {
			return err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return err
		}
	}
	return nil
}

// openBlob fails with errOtherOwner unless location belongs to reader.
func (s blobStore) openBlob(location string, reader owner) (*os.File, error) {
	if err := s.checkReader(location, reader); err != nil {
		return nil, err
	}
	return os.Open(s.getPath(blobsDirectory, location))
}

func (s blobStore) statBlob(location string) error {
	if !locationPattern.MatchString(location) {
		return fmt.Errorf("%q: %w", location, errForeignLocation)
	}
	_, err := os.Stat(s.getPath(blobsDirectory, location))
	return err
}

// removeFile is idempotent. The removal is durable after syncDirectories.
func (s blobStore) removeFile(directory, name string) error {
	if err := os.Remove(s.getPath(directory, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// freeBlob removes releaser from the owners of a blob, or fails with errOtherOwner. With the last owner it removes
// the blob and its label, which is durable after syncFreedBlobs.
// An absent file counts as freed only if this store has written location.
func (s blobStore) freeBlob(location string, releaser owner) error {
	ownersMutex.Lock()
	defer ownersMutex.Unlock()
	remaining, err := s.listRemainingOwners(location, releaser)
	if err != nil {
		return err
	}
	if len(remaining) > 0 {
		return s.replaceLabel(ownersDirectory, location, joinOwners(remaining))
	}
	hasOwnPrefix := locationPattern.FindStringSubmatch(location)[1] == s.locationPrefix
	if !hasOwnPrefix && errors.Is(s.statBlob(location), fs.ErrNotExist) {
		return fmt.Errorf("%q: %w", location, errForeignLocation)
	}
	if err := s.removeFile(blobsDirectory, location); err != nil {
		return err
	}
	return s.removeFile(ownersDirectory, location)
}

func (s blobStore) syncFreedBlobs() error { return s.syncDirectories(blobsDirectory, ownersDirectory) }
