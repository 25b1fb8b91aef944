// Package dataplane checks that no restore references freed bytes. It models a data plane
// that stores the bytes of each write, and frees them as soon as the index delivers their
// location as garbage. It reuses their address, and checks the generation and the owner.
package dataplane

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/client"
	"github.com/vokara/cellindex/internal/base/routing"
)

const (
	account  = "data-plane"
	keyCount = 8
)

// ErrViolation is wrapped by the error for a guarantee that does not hold.
var ErrViolation = errors.New("violation")

// bucketModel is one bucket and the bytes of its locations. It is the bucket's only writer.
type bucketModel struct {
	client *client.Client
	name   string
	random *rand.Rand
	// store is shared by all buckets.
	store  *Store
	states []bucketState
	// lostWriteCount counts the locations that resolveLostWrites has freed.
	lostWriteCount int
}

// bucketState is what a bucket held at a time between its writes.
type bucketState struct {
	time           time.Time
	locationsByKey map[string]string
}

func formatKey(index int) string { return fmt.Sprint("key-", index) }

func (m *bucketModel) getLastState() bucketState { return m.states[len(m.states)-1] }

func (m *bucketModel) getBucket(ctx context.Context) (*cellindexv1.GetBucketResponse, error) {
	return m.client.GetBucket(ctx, &cellindexv1.GetBucketRequest{Account: account, Bucket: m.name})
}

// runStep makes a random write, frees the garbage and records the result.
func (m *bucketModel) runStep(ctx context.Context) error {
	bucket, err := m.getBucket(ctx)
	if err != nil {
		return err
	}
	key := formatKey(m.random.IntN(keyCount))
	label := Label{
		Owner{account, m.name, key},
		bucket.Bucket.BucketId, bucket.SpanTime + int64(client.MaxCommitTimeout), bucket.HistoryId,
	}
	switch current, choice := m.getLastState().locationsByKey[key], m.random.IntN(3); {
	case current == "" || choice == 0:
		_, err = m.client.PutObject(ctx, &cellindexv1.PutObjectRequest{
			Account: account, Bucket: m.name, Key: key, Size: 1, Etag: "etag", Location: m.store.Write(label),
			BucketId: label.BucketID, CommitDeadline: label.CommitDeadline, HistoryId: label.HistoryID,
		})
	case choice == 1:
		_, err = m.client.UpdateObjectLocation(ctx, &cellindexv1.UpdateObjectLocationRequest{
			Account: account, Bucket: m.name, Key: key, ExpectedLocation: []byte(current),
			Location: m.store.Write(label),
			BucketId: label.BucketID, CommitDeadline: label.CommitDeadline, HistoryId: label.HistoryID,
		})
	default:
		_, err = m.client.DeleteObject(ctx, &cellindexv1.DeleteObjectRequest{
			Account: account, Bucket: m.name, Key: key,
		})
	}
	if err != nil {
		return err
	}
	return m.collectAndRecordState(ctx)
}

// collectAndRecordState requires the bytes of every object, after it has freed the garbage.
func (m *bucketModel) collectAndRecordState(ctx context.Context) error {
	if err := m.collectGarbage(ctx); err != nil {
		return err
	}
	state := bucketState{time.Now(), map[string]string{}}
	for index := range keyCount {
		request := &cellindexv1.GetObjectRequest{Account: account, Bucket: m.name, Key: formatKey(index)}
		response, err := m.client.GetObject(ctx, request)
		if errors.Is(err, cellindexv1.Error_NO_SUCH_KEY) {
			continue
		}
		if err != nil {
			return err
		}
		if err := m.store.Read(response.Object.Location, Owner{account, m.name, request.Key}); err != nil {
			return fmt.Errorf("%w: read of %s in %s: %w", ErrViolation, request.Key, m.name, err)
		}
		state.locationsByKey[request.Key] = string(response.Object.Location)
	}
	m.states = append(m.states, state)
	return nil
}

func (m *bucketModel) collectGarbage(ctx context.Context) error {
	span := routing.SingleKeySpan(routing.MustParseMap(m.client.Map()).Hasher().Key(account, m.name))
	page, err := m.client.FetchGarbage(ctx, &cellindexv1.FetchGarbageRequest{Span: span.Proto()})
	if err != nil || len(page.Records) == 0 {
		return err
	}
	acknowledgement := &cellindexv1.AcknowledgeGarbageRequest{}
	for _, record := range page.Records {
		// A record can be delivered again. The model shares no location, so it must name the owner.
		if err := m.store.FreeRecord(record); err != nil && !errors.Is(err, ErrFreed) {
			return fmt.Errorf("%w: garbage record %x: %w", ErrViolation, record.RecordId, err)
		}
		acknowledgement.RecordIds = append(acknowledgement.RecordIds, record.RecordId)
	}
	_, err = m.client.AcknowledgeGarbage(ctx, acknowledgement)
	return err
}

// listUnreferencedLocations returns the stored locations that the last state lacks.
func (m *bucketModel) listUnreferencedLocations() []string {
	referenced := slices.Collect(maps.Values(m.getLastState().locationsByKey))
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.store.listLabels(m.name))), func(location string) bool {
		return slices.Contains(referenced, location)
	})
}

// resolveLostWrites frees the locations of earlier histories that the index does not have.
func (m *bucketModel) resolveLostWrites(ctx context.Context) error {
	bucket, err := m.getBucket(ctx)
	if err != nil {
		return err
	}
	for location, label := range m.store.listLabels(m.name) {
		if label.HistoryID == bucket.HistoryId {
			continue
		}
		response, err := m.client.ResolveLocation(ctx, &cellindexv1.ResolveLocationRequest{
			Account: account, Bucket: m.name, BucketId: label.BucketID, Key: label.Key, Location: []byte(location),
			WriteDeadline: label.CommitDeadline, HistoryId: label.HistoryID,
		})
		if response.GetState() == cellindexv1.ResolveLocationResponse_UNREFERENCED {
			m.lostWriteCount++
			err = m.store.Free([]byte(location), label.Owner)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findStateAt returns the first state at or after instant, or else the last.
func (m *bucketModel) findStateAt(instant time.Time) bucketState {
	index, _ := slices.BinarySearchFunc(m.states, instant, func(state bucketState, instant time.Time) int {
		return state.time.Compare(instant)
	})
	return m.states[min(index, len(m.states)-1)]
}
