package workload

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

const listDelimiter = "/"

// newList lists the directory of a random object, or with a delimiter its
// group. If keys have no directories, the page starts at that object.
func (g *Generator) newList(bucketIndex int) Call {
	dataset, template, bucket := g.dataset, g.dataset.template, &g.dataset.Buckets[bucketIndex]
	anchor := newPreloadedID(bucketIndex, g.random.Uint64N(bucket.ObjectCount))
	request := &cellindexv1.ListObjectsRequest{
		Account: bucket.Account,
		Bucket:  bucket.Name,
		MaxKeys: new(int32(dataset.Spec.ListMaxKeys)),
	}
	prefixTokenCount := template.directoryTokenCount
	if g.random.Float64() < dataset.Spec.DelimiterListFraction {
		request.Delimiter, prefixTokenCount = listDelimiter, template.groupTokenCount
	}
	request.Prefix = string(dataset.appendKeyPrefix(g.keyBuffer[:0], anchor, prefixTokenCount))
	if !template.hasDirectories() {
		request.StartAfter = getKeyBefore(g.renderKey(anchor))
	}
	return Call{List, bucketIndex, request.Envelope(), func(response *cellindexv1.Response, err error) error {
		if err != nil {
			return err
		}
		check := pageCheck{dataset: dataset, anchor: anchor, request: request, page: response.GetListObjects()}
		return bucket.markWrongAnswer(check.run())
	}}
}

// getKeyBefore returns a start_after for a page that begins at or shortly before key.
func getKeyBefore(key string) string { return strings.ToValidUTF8(key[:len(key)-1], "") }

// pageCheck verifies that a page is ordered, holds only written records, and
// omits no preloaded object of the anchor's directory and, with a delimiter,
// no directory of the anchor's group.
type pageCheck struct {
	dataset *Dataset
	anchor  objectID
	request *cellindexv1.ListObjectsRequest
	page    *cellindexv1.ListObjectsResponse

	keys      []string
	lastEntry string
	keyBuffer []byte
}

func (c *pageCheck) run() error {
	entryCount, maxKeys := len(c.page.GetObjects())+len(c.page.GetCommonPrefixes()), c.dataset.Spec.ListMaxKeys
	if entryCount > maxKeys || (entryCount == 0 && c.page.GetIsTruncated()) {
		return fmt.Errorf("page of prefix %q has %d entries, expected 1 to %d", c.request.Prefix, entryCount, maxKeys)
	}
	directorySize := uint64(c.dataset.Spec.ObjectsPerDirectory)
	firstIndex := c.anchor.index / directorySize * directorySize
	isListed := make([]bool, directorySize)
	c.keys = make([]string, len(c.page.GetObjects()))
	for i, object := range c.page.GetObjects() {
		listed, err := decodeRecord(c.anchor.bucketIndex, object.Key, object.Etag, object.Size)
		if err != nil {
			return err
		}
		if offset := listed.objectIndex - firstIndex; offset < directorySize {
			isListed[offset] = true
		}
		c.keys[i] = object.Key
	}
	for _, entries := range [][]string{c.keys, c.page.GetCommonPrefixes()} {
		if err := c.checkOrder(entries); err != nil {
			return err
		}
	}
	for offset := range directorySize {
		if !isListed[offset] {
			if err := c.checkCovered(firstIndex + offset); err != nil {
				return err
			}
		}
	}
	return c.checkDirectories(directorySize)
}

func (c *pageCheck) checkDirectories(directorySize uint64) error {
	if c.request.Delimiter == "" {
		return nil
	}
	groupSize := directorySize * uint64(c.dataset.Spec.DirectoriesPerGroup)
	firstIndex := c.anchor.index / groupSize * groupSize
	for index := firstIndex; index < firstIndex+groupSize; index += directorySize {
		if err := c.checkCovered(index); err != nil {
			return err
		}
	}
	return nil
}

func (c *pageCheck) checkOrder(entries []string) error {
	previous := c.request.StartAfter
	for _, entry := range entries {
		if entry <= previous || !strings.HasPrefix(entry, c.request.Prefix) {
			return fmt.Errorf("page of prefix %q has entry %q after %q", c.request.Prefix, entry, previous)
		}
		previous = entry
	}
	c.lastEntry = max(c.lastEntry, previous)
	return nil
}

// checkCovered returns an error if the key or common prefix of a preloaded
// object falls within the page and is missing from it.
func (c *pageCheck) checkCovered(index uint64) error {
	if index >= c.dataset.Buckets[c.anchor.bucketIndex].ObjectCount {
		return nil
	}
	c.keyBuffer = c.dataset.appendKey(c.keyBuffer[:0], newPreloadedID(c.anchor.bucketIndex, index))
	entry, entries, prefixLength := c.keyBuffer, c.keys, len(c.request.Prefix)
	if c.request.Delimiter != "" {
		if offset := bytes.Index(entry[prefixLength:], []byte(listDelimiter)); offset >= 0 {
			entry, entries = entry[:prefixLength+offset+len(listDelimiter)], c.page.GetCommonPrefixes()
		}
	}
	if string(entry) <= c.request.StartAfter || (c.page.GetIsTruncated() && string(entry) > c.lastEntry) {
		return nil
	}
	if _, found := slices.BinarySearch(entries, string(entry)); !found {
		return fmt.Errorf("page of prefix %q omits %q", c.request.Prefix, entry)
	}
	return nil
}
