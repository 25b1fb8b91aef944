package bench

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// WriteFile stores r for MergeResultFiles.
func (r *Result) WriteFile(path string) error {
	var content bytes.Buffer
	compressor := gzip.NewWriter(&content)
	if err := errors.Join(gob.NewEncoder(compressor).Encode(r), compressor.Close()); err != nil {
		return fmt.Errorf("encode result: %w", err)
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}

func readResultFile(path string) (*Result, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var result Result
	decompressor, err := gzip.NewReader(bytes.NewReader(content))
	if err == nil {
		err = gob.NewDecoder(decompressor).Decode(&result)
	}
	if err != nil {
		return nil, fmt.Errorf("decode %s, expected a result file of this release: %w", path, err)
	}
	return &result, nil
}

// MergeResultFiles returns the result of a run from the files of its generators.
func MergeResultFiles(paths ...string) (merged *Result, _ error) {
	if len(paths) == 0 {
		return nil, errors.New("found no result file")
	}
	var mutex sync.Mutex
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range paths {
		readers.Go(func() error {
			result, err := readResultFile(path)
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if merged == nil {
				merged = result
				return nil
			}
			if err := merged.Merge(result); err != nil {
				return fmt.Errorf("merge %s: %w", path, err)
			}
			return nil
		})
	}
	err := readers.Wait()
	return merged, err
}
