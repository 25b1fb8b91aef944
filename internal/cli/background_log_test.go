package cli

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackgroundLogKeepsTheOrderAndCountsWhatAStalledReaderMisses(t *testing.T) {
	reader, writer := io.Pipe()
	env := &environment{stderr: writer}
	flush := env.logInBackground()
	env.logger.Info("first line")
	_, err := reader.Read(make([]byte, 1))
	require.NoError(t, err)
	const lineCount = 3 * maxLogBacklogSize / 1000
	for index := range lineCount {
		env.logger.Info(strings.Repeat("x", 1000), "index", index)
	}
	flush()

	readCount, previousIndex := 0, -1
	lines := bufio.NewScanner(reader)
	lines.Scan()
	for readCount < lineCount && lines.Scan() {
		var value int
		_, err := fmt.Sscan(lines.Text()[strings.LastIndex(lines.Text(), "=")+1:], &value)
		require.NoError(t, err)
		if strings.Contains(lines.Text(), "dropped log lines") {
			readCount += value
			continue
		}
		require.Greater(t, value, previousIndex)
		readCount, previousIndex = readCount+1, value
	}
	require.Equal(t, lineCount, readCount)
	require.Less(t, previousIndex, lineCount-1)
}
