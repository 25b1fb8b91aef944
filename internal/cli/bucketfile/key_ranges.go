package bucketfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/cespare/xxhash/v2"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/routing"
	"github.com/vokara/cellindex/internal/cell/index"
)

// SelectVersions is Versions for the keys in selected. Its iterators can run concurrently.
func (f *SortedFile) SelectVersions(selected *cellindexv1.KeyRange) iter.Seq2[*cellindexv1.ObjectVersion, error] {
	return func(yield func(*cellindexv1.ObjectVersion, error) bool) {
		f.runs.mergeFrom(selected.GetStart(), func(next *line, err error) bool {
			if err == nil && (next.Key < selected.GetStart() || isEmptyBucket(next)) {
				return true
			}
			return (err != nil || selected.Contains(next.Key)) && yield(next, err)
		})
	}
}

// FindBoundaries returns short keys that divide the versions into ranges of about rangeSize.
func (f *SortedFile) FindBoundaries(ctx context.Context, rangeSize int64) (boundaries []string, _ error) {
	var count int64
	previousKey := ""
	for version, err := range f.Versions {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if count >= rangeSize && version.Key != previousKey {
			boundaries, count = append(boundaries, routing.ShortenBoundary(previousKey, version.Key)), 0
		}
		previousKey, count = version.Key, count+1
	}
	return boundaries, nil
}

// CheckSharedLocations returns a *RefusalError if one location has two keys. A cell compares only the
// locations of one partition.
func (f *SortedFile) CheckSharedLocations(ctx context.Context) (err error) {
	claims, err := createRunFile()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, claims.file.Close()) }()
	if err := f.sortLocations(ctx, claims); err != nil {
		return err
	}
	previous := &line{}
	for claim, err := range claims.mergeRuns {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		if claim.Key == previous.Key && claim.WriteId != previous.WriteId {
			return &RefusalError{fmt.Errorf("line %d: a location has another key in line %d. %s",
				claim.LineNumber, previous.LineNumber, index.SharingHint)}
		}
		previous = claim
	}
	return nil
}

// sortLocations adds a line for each location, whose Key is the location and whose WriteId is a hash of its key.
func (f *SortedFile) sortLocations(ctx context.Context, claims *runFile) error {
	var run []*line
	for version, err := range f.Versions {
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		addClaim := func(location []byte) {
			if len(location) > 0 {
				keyHash := int64(xxhash.Sum64String(version.Key))
				run = append(run, &line{Key: string(location), WriteId: keyHash, LineNumber: version.LineNumber})
			}
		}
		addClaim(version.Location)
		for _, part := range version.Parts {
			addClaim(part.Location)
		}
		if len(run) >= maxRunLineCount {
			if err := claims.addRun(run); err != nil {
				return err
			}
			run = run[:0]
		}
	}
	return claims.addRun(run)
}
