package bucketfile

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"runtime"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/vokara/cellindex/internal/base/textfile"
)

const (
	// maxLineSize exceeds a version with 10,000 parts of the largest size, whose texts need 6-byte JSON escapes.
	maxLineSize = 48 << 20
	// Each parser sorts runSize bytes or maxRunLineCount lines of input in memory.
	runSize         = 16 << 20
	maxRunLineCount = 1 << 16
	maxParserCount  = 8
)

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

// readRun returns the whole lines of one run.
func (r *lineReader) readRun() []byte {
	text := make([]byte, 0, runSize) // Only the pages that it fills take memory.
	for lastNumber := r.lineCount + maxRunLineCount; len(text) < runSize && r.lineCount < lastNumber; {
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
	var lines []*line
	number := firstNumber - 1
	for encoded := range bytes.Lines(text) {
		number++
		encoded = bytes.TrimRightFunc(encoded, unicode.IsSpace)
		if len(encoded) == 0 {
			continue
		}
		parsed, err := parseLine(encoded, number)
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
		lines = append(lines, parsed)
	}
	return runs.addRun(lines)
}
