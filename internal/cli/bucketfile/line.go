package bucketfile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"regexp"
	"strings"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/cell/index"
	"github.com/vokara/cellindex/internal/router/apijson"
)

// jsonPosition matches the start of protojson's errors, for which each line is the first.
var jsonPosition = regexp.MustCompile(`^proto:.(syntax error )?\(line 1:(\d+)\)`)

// line is a version with its LineNumber, or the line of an empty bucket.
type line = cellindexv1.ObjectVersion

func parseLine(encoded []byte, number int64) (*line, error) {
	parsed := &line{}
	if err := apijson.UnmarshalVersion(encoded, parsed); err != nil {
		message := jsonPosition.ReplaceAllString(err.Error(), "column $2")
		if !json.Valid(encoded) || bytes.TrimSpace(encoded)[0] != '{' {
			message += "; expected one complete JSON object on each line"
		}
		return nil, errors.New(message)
	}
	parsed.LineNumber = number
	if configuration := parsed.BucketConfiguration; configuration != nil {
		parsed.BucketVersioning = cmp.Or(parsed.BucketVersioning, configuration.Versioning)
		if err := index.ValidateConfiguration(configuration, parsed.BucketVersioning); err != nil {
			return nil, err
		}
	}
	if isEmptyBucket(parsed) {
		return parsed, nil
	}
	return parsed, index.ValidateVersion(parsed)
}

func isEmptyBucket(l *line) bool {
	return l.Key == "" && l.EqualVT(&line{
		BucketVersioning: l.BucketVersioning, BucketConfiguration: l.BucketConfiguration,
		BucketVersionCount: new(int64(0)), LineNumber: l.LineNumber,
	})
}

// compareLines orders by key and then newest first.
func compareLines(a, b *line) int {
	switch order := strings.Compare(a.Key, b.Key); {
	case order != 0:
		return order
	case a.GetIsLatest() && !b.GetIsLatest():
		return -1
	case b.GetIsLatest() && !a.GetIsLatest():
		return +1
	}
	return cmp.Or(
		cmp.Compare(a.NewerVersionCount, b.NewerVersionCount),
		cmp.Compare(b.LastModifiedMs, a.LastModifiedMs),
		cmp.Compare(a.LineNumber, b.LineNumber))
}
