package bucketfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"slices"
	"unicode"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
	"github.com/vokara/cellindex/internal/base/textfile"
	"github.com/vokara/cellindex/internal/cell/index"
)

const (
	// maxLineSize exceeds a version with 10,000 parts of the largest size.
	maxLineSize = 32 << 20
	// Each parser sorts runSize bytes of input in memory.
	runSize        = 16 << 20
	maxParserCount = 8

	linesPerEncoder = 64
)

// jsonPosition matches the start of protojson's errors, for which each line is the first.
var jsonPosition = regexp.MustCompile(`^proto:.(syntax error )?\(line 1:(\d+)\)`)

// EncodeLines returns one line for each of versions. It uses several cores, because
// it takes much longer than reading them from a store.
func EncodeLines(versions []*cellindexv1.ObjectVersion) ([]byte, error) {
	groups := slices.Collect(slices.Chunk(versions, linesPerEncoder))
	encoded := make([][]byte, len(groups))
	var encoders errgroup.Group
	for i, group := range groups {
		encoders.Go(func() (err error) {
			var output bytes.Buffer
			for _, version := range group {
				err = cmp.Or(err, appendLine(&output, version))
			}
			encoded[i] = output.Bytes()
			return err
		})
	}
	err := encoders.Wait()
	return bytes.Join(encoded, nil), err
}

func appendLine(output *bytes.Buffer, version *cellindexv1.ObjectVersion) error {
	encoded, err := protojson.Marshal(version)
	if err != nil {
		return err
	}
	// protojson varies its spaces between builds, which would make equal exports differ.
	return errors.Join(json.Compact(output, encoded), output.WriteByte('\n'))
}

// parseInput adds the lines of input to runs, and returns their digest.
func parseInput(ctx context.Context, input io.Reader, runs *runFile, reportProgress func(int64)) (string, error) {
	reader := &lineReader{input: bufio.NewReaderSize(textfile.NewReader(input), maxLineSize)}
	parsers, parserContext := errgroup.WithContext(ctx)
	parsers.SetLimit(min(runtime.GOMAXPROCS(0), maxParserCount))
	// Each parser passes on the first error so far, so that the earliest invalid line is reported.
	previousResult := make(chan error, 1)
	previousResult <- nil
	digest := sha256.New()
	for reader.err == nil && parserContext.Err() == nil {
		firstNumber, earlierResult, result := reader.lineCount+1, previousResult, make(chan error, 1)
		text := reader.readRun()
		parsers.Go(func() error {
			err := parseRun(text, firstNumber, runs)
			err = cmp.Or(<-earlierResult, err)
			result <- err
			return err
		})
		digest.Write(text)
		reportProgress(reader.lineCount)
		previousResult = result
	}
	if err := cmp.Or(parsers.Wait(), ctx.Err(), reader.err); !errors.Is(err, io.EOF) {
		return "", err
	}
	return hex.EncodeToString(digest.Sum(nil)[:16]), nil
}

type lineReader struct {
	input     *bufio.Reader
	lineCount int64
	// err is io.EOF after the last line.
	err error
}

// readRun returns about runSize bytes of whole lines.
func (r *lineReader) readRun() (text []byte) {
	for len(text) < runSize {
		next, isTooLong, err := r.input.ReadLine()
		if isTooLong {
			err = fmt.Errorf("line %d: it has over %d bytes", r.lineCount+1, maxLineSize)
		}
		if err != nil {
			r.err = err
			break
		}
		text = append(append(text, next...), '\n')
		r.lineCount++
	}
	return text
}

func parseRun(text []byte, firstNumber int64, runs *runFile) error {
	var lines []line
	number := firstNumber - 1
	for encoded := range bytes.Lines(text) {
		number++
		encoded = bytes.TrimRightFunc(encoded, unicode.IsSpace)
		if len(encoded) == 0 {
			continue
		}
		version, err := parseVersion(encoded)
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
		lines = append(lines, line{version, number})
	}
	return runs.addRun(lines)
}

func parseVersion(encoded []byte) (*cellindexv1.ObjectVersion, error) {
	version := &cellindexv1.ObjectVersion{}
	err := protojson.Unmarshal(encoded, version)
	if err == nil {
		return version, index.ValidateVersion(version)
	}
	message := jsonPosition.ReplaceAllString(err.Error(), "column $2")
	if !json.Valid(encoded) || bytes.TrimSpace(encoded)[0] != '{' {
		message += "; expected one complete JSON object on each line"
	}
	return nil, errors.New(message)
}
