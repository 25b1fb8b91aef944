//go:build long

package interfaces

import (
	"bufio"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func writeBucketFile(b *testing.B, path string, versionCount int) {
	file, err := os.Create(path)
	require.NoError(b, err)
	defer file.Close()
	output := bufio.NewWriter(file)
	for i := range versionCount {
		digest := md5.Sum(fmt.Append(nil, i))
		fmt.Fprintf(
			output,
			`{"key":"photos/%03d/%08d-%x.jpg","versionId":"null","size":"%d","etag":"%x","location":%q,`+
				`"lastModifiedMs":"%d","contentType":"image/jpeg","isLatest":true}`+"\n",
			i/10_000,
			i,
			digest[:4],
			1000+i,
			digest,
			base64.StdEncoding.EncodeToString(digest[:]),
			1_700_000_000_000+i,
		)
	}
	require.NoError(b, output.Flush())
}

// BenchmarkBucketFile times `bucket import` and `bucket export`. Its CPU times are those of the command.
func BenchmarkBucketFile(b *testing.B) {
	r, directory := startRegion(b), b.TempDir()
	input, output := filepath.Join(directory, "input.jsonl"), filepath.Join(directory, "output.jsonl")
	for _, versionCount := range []int{10, 10_000, 2_000_000} {
		writeBucketFile(b, input, versionCount)
		bucket := ""
		runCommand := func(b *testing.B, arguments ...string) (cpuTime time.Duration) {
			command := r.NewCommand(b.Context(), arguments...)
			printed, err := command.CombinedOutput()
			require.NoError(b, err, string(printed))
			return command.ProcessState.UserTime() + command.ProcessState.SystemTime()
		}
		measure := func(name string, run func(b *testing.B) time.Duration) {
			b.Run(fmt.Sprintf("%s/%d", name, versionCount), func(b *testing.B) {
				var cpuTime time.Duration
				for b.Loop() {
					cpuTime += run(b)
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*versionCount), "µs/version")
				b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N*versionCount), "cpu-µs/version")
			})
		}
		measure("import", func(b *testing.B) time.Duration {
			bucket = fmt.Sprintf("%s/bucket-%d", account, r.callCount.Add(1))
			return runCommand(b, "bucket", "import", bucket, input, "--accept-unverified-locations",
				fmt.Sprint("--confirm-count=", versionCount))
		})
		measure("export", func(b *testing.B) time.Duration { return runCommand(b, "bucket", "export", bucket, output) })
	}
}
