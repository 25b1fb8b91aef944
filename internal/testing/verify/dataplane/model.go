// Package dataplane checks that no restore references freed bytes. It models a data plane
// that stores the bytes of each write, and frees them as soon as the index delivers their
// location as garbage.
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
	// isStored is false for a location that was freed.
	isStored map[string]bool
	states   []bucketState
}

// bucketState is what a bucket held at a time between its writes.
type bucketState struct {
	time           time.Time
	locationsByKey map[string]string
}

func formatKey(index int) string { return fmt.Sprint("key-", index) }

func (m *bucketModel) getLastState() bucketState { return m.states[len(m.states)-1] }

func (m *bucketModel) storeBytes() []byte {
	location := fmt.Sprint(m.name, "/", len(m.isStored))
	m.isStored[location] = true
	return []byte(location)
}

// runStep makes a random write, frees the garbage and records the result.
func (m *bucketModel) runStep(ctx context.Context) (err error) {
	key := formatKey(m.random.IntN(keyCount))
	switch current, choice := m.getLastState().locationsByKey[key], m.random.IntN(3); {
	case current == "" || choice == 0:
		_, err = m.client.PutObject(ctx, &cellindexv1.PutObjectRequest{
			Account: account, Bucket: m.name, Key: key, Size: 1, Etag: "etag", Location: m.storeBytes(),
		})
	case choice == 1:
		_, err = m.client.UpdateObjectLocation(ctx, &cellindexv1.UpdateObjectLocationRequest{
			Account: account, Bucket: m.name, Key: key, ExpectedLocation: []byte(current), Location: m.storeBytes(),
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
		location := string(response.Object.Location)
		if !m.isStored[location] {
			return fmt.Errorf("%w: %s references location %s, which is freed", ErrViolation, request.Key, location)
		}
		state.locationsByKey[request.Key] = location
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
		m.isStored[string(record.Location)] = false
		acknowledgement.RecordIds = append(acknowledgement.RecordIds, record.RecordId)
	}
	_, err = m.client.AcknowledgeGarbage(ctx, acknowledgement)
	return err
}

// listUnreferencedLocations returns the stored locations that the last state lacks.
func (m *bucketModel) listUnreferencedLocations() []string {
	referenced := slices.Collect(maps.Values(m.getLastState().locationsByKey))
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.isStored)), func(location string) bool {
		return !m.isStored[location] || slices.Contains(referenced, location)
	})
}

// findStateAt returns the first state at or after instant, or else the last.
func (m *bucketModel) findStateAt(instant time.Time) bucketState {
	index, _ := slices.BinarySearchFunc(m.states, instant, func(state bucketState, instant time.Time) int {
		return state.time.Compare(instant)
	})
	return m.states[min(index, len(m.states)-1)]
}
