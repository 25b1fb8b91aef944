package bucketfile

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	cellindexv1 "github.com/vokara/cellindex/api/cellindex/v1"
)

func readText(t *testing.T, text string) (*SortedFile, error) {
	return readWithOptions(t, text, &cellindexv1.ImportOptions{AcceptUnverifiedLocations: true})
}

// addCount gives the first object of text the number of objects with a key, unless text has a count.
func addCount(text string) string {
	if strings.Contains(text, "bucketVersionCount") {
		return text
	}
	return strings.Replace(text, "{", fmt.Sprintf(`{"bucketVersionCount":%d,`, strings.Count(text, `"key"`)), 1)
}

func writeText(t *testing.T, versions ...*cellindexv1.ObjectVersion) string {
	page := &cellindexv1.ExportBucketResponse{
		Versions: versions, TotalVersionCount: int64(len(versions)), Versioning: cellindexv1.Bucket_SUSPENDED,
	}
	var output strings.Builder
	scanPages := func(visit func(*cellindexv1.ExportBucketResponse) error) error { return visit(page) }
	_, err := Write(&output, scanPages, func(_, _ int64) {})
	require.NoError(t, err)
	return output.String()
}

func readWithOptions(t *testing.T, text string, options *cellindexv1.ImportOptions) (*SortedFile, error) {
	file, err := Read(t.Context(), strings.NewReader(text), options, func(int64) {})
	if err == nil {
		t.Cleanup(func() { require.NoError(t, file.Close()) })
	}
	return file, err
}

func listVersions(t *testing.T, text string) (names []string) {
	file, err := readText(t, text)
	require.NoError(t, err)
	for version, err := range file.Versions {
		require.NoError(t, err)
		names = append(names, version.Key+version.VersionId)
	}
	require.Len(t, names, int(file.VersionCount))
	return names
}

func TestVersionsAreSortedNewestFirst(t *testing.T) {
	require.Equal(t, []string{"a1", "a2", "a3", "b1", "b2", "b3", "b4"}, listVersions(t, addCount(`
		{"key": "b", "versionId": "4", "lastModifiedMs": 1e11}
		{"key": "b", "versionId": "2", "lastModifiedMs": 2e11}
		{"key": "a", "versionId": "3", "lastModifiedMs": 9e11, "newerVersionCount": 2}
		{"key": "b", "versionId": "3", "lastModifiedMs": 2e11}
		{"key": "b", "version_id": "1", "last_modified_ms": "100000000000", "is_latest": true}
		{"key": "a", "versionId": "2", "lastModifiedMs": 1e11, "newerVersionCount": 1}
		{"key": "a", "versionId": "1", "lastModifiedMs": 1e11}`)))
}

func TestRunsAreMergedAndTheFirstInvalidLineIsReported(t *testing.T) {
	padding := strings.Repeat(" ", runSize)
	require.Equal(t, []string{"a", "b", "c", "d"},
		listVersions(t, addCount(`{"key":"d"}`+"\n"+`{"key":"b"}`+padding+"\n"+`{"key":"c"}`+"\n"+`{"key":"a"}`)))
	_, err := readText(t, "\n{}"+padding+"\n{}")
	require.ErrorContains(t, err, "line 2: key has 0 bytes")
}

func TestErrorsNameTheirLines(t *testing.T) {
	const first = `{"key":"a","isLatest":true,"bucketVersioning":"ENABLED","writeId":5,"bucketVersionCount":2}` + "\n\n"
	for invalid, expected := range map[string]string{
		`{"key":"b","colour":1}`:                `line 3: column 12: unknown field "colour"`,
		`{"key":"b"`:                            "expected one complete JSON object on each line",
		`{"key":"b","size":1}`:                  `line 3: size is 1, but key "b" has no location`,
		`{"key":"b","newerVersionCount":1}`:     `line 3: key "b" lacks its latest version`,
		`{"key":"b","isLatest":false}`:          `line 3: key "b" lacks its latest version`,
		`{"key":"b","is_latest":false}`:         `line 3: key "b" lacks its latest version`,
		`{"key":"b","location":"vol-12"}`:       `line 3: location is "vol-12", expected canonical Base64`,
		`{"key":"b","location":"bB=="}`:         "expected canonical Base64",
		`{"key":"b","location":"bGxs\r\n\r\n"}`: "expected canonical Base64",
		`{"key":"b","lastModifiedMs":18e8}`:     "line 3: last_modified_ms is 1800000000, expected",
		`{"key":"b","lastModifiedMs":18e14}`:    "expected Unix time in milliseconds",
		`{"bucketVersionCount":1}`:              "line 3: key has 0 bytes",

		`{"key":"b","parts":[{"partNumber":1,"location":"vol-13"}]}`:                   "canonical Base64",
		`{"key":"b","parts":[{"partNumber":1,"location":"bA","lastModifiedMs":18e8}]}`: "in milliseconds",

		`{"key":"b","size":-1}`:                       "line 3: size is -1",
		`{"key":"a","versionId":"1","isLatest":true}`: `line 3: isLatest is true, but key "a" already has`,
		`{"key":"b","bucketVersioning":"SUSPENDED"}`:  "line 3: bucketVersioning is SUSPENDED",
		strings.Repeat("x", maxLineSize+1):            fmt.Sprint("line 3: it has over ", maxLineSize),
	} {
		_, err := readText(t, first+invalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestVersioningFollowsFromTheLines(t *testing.T) {
	for text, expected := range map[string]cellindexv1.Bucket_Versioning{
		writeText(t):                                                 cellindexv1.Bucket_SUSPENDED,
		`{"key":"a","versionId":"null"}`:                             cellindexv1.Bucket_UNVERSIONED,
		`{"key":"a","versionId":"1"}`:                                cellindexv1.Bucket_ENABLED,
		`{"key":"a","deleteMarker":true}`:                            cellindexv1.Bucket_ENABLED,
		`{"key":"a","versionId":"1","bucketVersioning":"SUSPENDED"}`: cellindexv1.Bucket_SUSPENDED,
	} {
		file, err := readText(t, addCount(text))
		require.NoError(t, err)
		require.Equal(t, expected, file.Versioning, text)
	}
}

func TestExportedLineIsReadAfterPowerShellHasSavedIt(t *testing.T) {
	exported := writeText(t, &cellindexv1.ObjectVersion{Key: "é\n<"})
	require.Equal(t, `{"key":"é\n<","bucketVersioning":"SUSPENDED","bucketVersionCount":"1"}`+"\n", exported)
	encoder := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	saved, err := encoder.String(strings.ReplaceAll(exported, "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, []string{"é\n<"}, listVersions(t, saved))
}

func TestEveryTruncationOfAnExportIsRefused(t *testing.T) {
	exported := writeText(t,
		&cellindexv1.ObjectVersion{Key: "a", WriteId: 1},
		&cellindexv1.ObjectVersion{Key: "b", WriteId: 2},
		&cellindexv1.ObjectVersion{Key: "c", WriteId: 3})
	for size := range len(exported) - len("\n") {
		for _, truncated := range []string{exported[:size], exported[len(exported)-size:]} {
			_, err := readText(t, truncated)
			require.Error(t, err, truncated)
		}
	}
	other := writeText(t, &cellindexv1.ObjectVersion{Key: "d", WriteId: 1})
	require.Equal(t, []string{"a", "b", "c", "d"}, listVersions(t, other+writeText(t)+exported))
}

func TestMissingLinesNeedTheExactCount(t *testing.T) {
	for text, count := range map[string]int64{
		``:                                   0,
		`{"key":"a","bucketVersionCount":2}`: 1,
		`{"key":"a","writeId":1}`:            1,
		`{"key":"a"}`:                        1,
		`{"key":"a"}` + "\n" + `{"key":"a","versionId":"1","newerVersionCount":2}`: 2,
	} {
		_, err := readText(t, text)
		require.Regexp(t, "--confirm-count$", err, "a suggested count would confirm a truncation")
		options := &cellindexv1.ImportOptions{}
		options.ConfirmedVersionCount = new(count + 1)
		_, err = readWithOptions(t, text, options)
		require.ErrorContains(t, err, "but --confirm-count is")
		options.ConfirmedVersionCount = &count
		_, err = readWithOptions(t, text, options)
		require.NoError(t, err)
	}
}

func TestLongestExportedLineCanBeRead(t *testing.T) {
	version := &cellindexv1.ObjectVersion{Key: "a"}
	for number := int32(1); number <= 10_000; number++ {
		version.Size += 5 << 30
		version.Parts = append(version.Parts, &cellindexv1.Part{
			PartNumber: number, Size: 5 << 30, Location: make([]byte, 1024), LastModifiedMs: 2e12,
			Etag: strings.Repeat("\x01", 128), Checksum: strings.Repeat("\x01", 256),
		})
	}
	require.Equal(t, []string{"a"}, listVersions(t, writeText(t, version)))
}

func TestEveryMissingConfirmationIsReported(t *testing.T) {
	_, err := readWithOptions(t, `{"key":"a","location":"bA"}`, &cellindexv1.ImportOptions{})
	require.ErrorAs(t, err, new(*RefusalError))
	require.Regexp(t, "(?s)--confirm-count.*--accept-unverified-locations", err)
}

func TestConfigurationIsReadFromAnyLine(t *testing.T) {
	const suspended = `"bucketConfiguration":{"versioning":"SUSPENDED"}`
	for _, text := range []string{
		`{"bucketVersionCount":0,` + suspended + `}`,
		`{"key":"a"}` + "\n" + `{"key":"b",` + suspended + `}`,
	} {
		file, err := readText(t, addCount(text))
		require.NoError(t, err)
		require.Equal(t, cellindexv1.Bucket_SUSPENDED, file.Versioning)
		require.Equal(t, cellindexv1.Bucket_SUSPENDED, file.Configuration.GetVersioning())
	}
	_, err := readText(t, `{"key":"a","bucketVersioning":"ENABLED",`+suspended+`}`)
	require.ErrorContains(t, err, "line 1: configuration.versioning is SUSPENDED")
	_, err = readText(t, `{"key":"a","bucketConfiguration":{}}`+"\n"+`{"key":"b",`+suspended+`}`)
	require.ErrorContains(t, err, "line 2: bucketConfiguration differs from that in line 1")
}

func TestExportHasTheNewestSettingsOfItsSnapshots(t *testing.T) {
	suspended := &cellindexv1.BucketConfiguration{Revision: 1, Versioning: cellindexv1.Bucket_SUSPENDED}
	locked := &cellindexv1.BucketConfiguration{
		Revision: 3, Versioning: cellindexv1.Bucket_ENABLED,
		ObjectLock: &cellindexv1.ObjectLockConfiguration{Enabled: true},
	}
	// Each digit is the number of versions in a snapshot. Only the second has the lock.
	for _, versionCounts := range []string{"010", "110", "120", "212", "021"} {
		scanPages := func(visit func(*cellindexv1.ExportBucketResponse) error) (err error) {
			for i, configuration := range []*cellindexv1.BucketConfiguration{suspended, locked, suspended} {
				page := &cellindexv1.ExportBucketResponse{
					Snapshot: &cellindexv1.KeyRange{}, TotalVersionCount: int64(versionCounts[i] - '0'),
					Configuration: configuration, Versioning: configuration.Versioning,
				}
				for j := range page.TotalVersionCount {
					version := &line{Key: fmt.Sprint(i, j), BucketVersioning: page.Versioning}
					if configuration == locked {
						version.ExtendedAttributes = &cellindexv1.ExtendedAttributes{LegalHold: true}
					}
					page.Versions = append(page.Versions, version)
				}
				err = errors.Join(err, visit(page))
			}
			return err
		}
		var output strings.Builder
		_, err := Write(&output, scanPages, func(_, _ int64) {})
		require.NoError(t, err)
		reversed := slices.Collect(strings.Lines(output.String()))
		slices.Reverse(reversed)
		for _, text := range []string{output.String(), strings.Join(reversed, "")} {
			file, err := readText(t, text)
			require.NoError(t, err, text)
			require.Equal(t, cellindexv1.Bucket_ENABLED, file.Versioning, text)
			require.True(t, file.Configuration.GetObjectLock().GetEnabled(), text)
		}
	}
}

func TestExportFailsRatherThanOmitAFieldOfANewerNode(t *testing.T) {
	for _, selectMessage := range []func(*cellindexv1.ExportBucketResponse) proto.Message{
		func(page *cellindexv1.ExportBucketResponse) proto.Message { return page.Configuration },
		func(page *cellindexv1.ExportBucketResponse) proto.Message { return page.Versions[0] },
		func(page *cellindexv1.ExportBucketResponse) proto.Message { return page.Versions[0].ExtendedAttributes },
	} {
		page := &cellindexv1.ExportBucketResponse{
			Versions:      []*line{{Key: "a", ExtendedAttributes: &cellindexv1.ExtendedAttributes{}}},
			Configuration: &cellindexv1.BucketConfiguration{}, TotalVersionCount: 1,
		}
		unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
		selectMessage(page).ProtoReflect().SetUnknown(unknownField)
		scanPages := func(visit func(*cellindexv1.ExportBucketResponse) error) error { return visit(page) }
		_, err := Write(io.Discard, scanPages, func(_, _ int64) {})
		require.ErrorContains(t, err, "has a field that this command does not know")
	}
}

func TestEveryTruncationOfAnExportOfPartitionsIsRefused(t *testing.T) {
	scanPages := func(visit func(*cellindexv1.ExportBucketResponse) error) (err error) {
		for _, keys := range [][]string{{}, {"a", "b"}, {}, {"c"}, {"d", "e"}, {}} {
			page := &cellindexv1.ExportBucketResponse{
				Snapshot: &cellindexv1.KeyRange{}, TotalVersionCount: int64(len(keys)),
			}
			for _, key := range keys {
				page.Versions = append(page.Versions, &cellindexv1.ObjectVersion{Key: key, Etag: key})
			}
			err = errors.Join(err, visit(page))
		}
		return err
	}
	var output strings.Builder
	count, err := Write(&output, scanPages, func(_, _ int64) {})
	require.NoError(t, err)
	lines := slices.Collect(strings.Lines(output.String()))
	require.Equal(t, []int{5, 5}, []int{int(count), len(lines)})
	for lineCount := 1; lineCount < len(lines); lineCount++ {
		_, err := readWithOptions(t, strings.Join(lines[:lineCount], ""), &cellindexv1.ImportOptions{})
		require.ErrorContains(t, err, "truncated", "%d lines", lineCount)
	}
	_, err = readWithOptions(t, output.String(), &cellindexv1.ImportOptions{})
	require.NoError(t, err)
}

func TestKeyRangesDivideTheVersionsOfAllRuns(t *testing.T) {
	const keyCount, lineCount = 7000, maxRunLineCount + 4464
	var text strings.Builder
	for i := range lineCount {
		fmt.Fprintf(&text, `{"key":"%04d","versionId":"%d"}`+"\n", i*13%keyCount, i)
	}
	file, err := readText(t, addCount(text.String()))
	require.NoError(t, err)
	boundaries, err := file.FindBoundaries(t.Context(), 25_005)
	require.NoError(t, err)
	require.Equal(t, []string{"2501", "5002"}, boundaries)
	for expectedCount, selected := range map[int]*cellindexv1.KeyRange{
		25_010: {End: "2501"}, 10: {Start: "0409", End: "041"}, 19_980: {Start: "5002"}, 0: {Start: "8"},
	} {
		actualCount := 0
		for version, err := range file.SelectVersions(selected) {
			require.NoError(t, err)
			require.True(t, selected.Contains(version.Key))
			actualCount++
		}
		require.Equal(t, expectedCount, actualCount, "%v", selected)
	}
}

func TestLocationMayRepeatOnlyWithinOneKey(t *testing.T) {
	for secondKey, expected := range map[string]string{
		"a": "<nil>", "b": "line 2: a location has another key in line 1",
	} {
		file, err := readText(t, addCount(`{"key":"a","versionId":"1","location":"/w=="}
			{"key":"`+secondKey+`","versionId":"2","size":1,"parts":[{"partNumber":1,"size":1,"location":"/w=="}]}`))
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(file.CheckSharedLocations(t.Context())), expected)
	}
}

func TestEveryTruncationOfAResumedExportIsRefused(t *testing.T) {
	// The first snapshot has statedCount versions, or lacks a count, and the second follows "b".
	for statedCount := range int64(8) {
		scanPages := func(visit func(*cellindexv1.ExportBucketResponse) error) error {
			snapshot := &cellindexv1.KeyRange{}
			return errors.Join(
				visit(&cellindexv1.ExportBucketResponse{
					Snapshot: snapshot, TotalVersionCount: statedCount, Versions: []*line{{Key: "a"}, {Key: "b"}},
				}),
				visit(&cellindexv1.ExportBucketResponse{Snapshot: snapshot, Versions: []*line{{Key: "c"}}}),
				visit(&cellindexv1.ExportBucketResponse{Versions: []*line{{Key: "d"}, {Key: "e"}}}))
		}
		var output strings.Builder
		_, err := Write(&output, scanPages, func(_, _ int64) {})
		require.NoError(t, err)
		lines := slices.Collect(strings.Lines(output.String()))
		for end := 1; end <= len(lines); end++ {
			_, err := readWithOptions(t, strings.Join(lines[:end], ""), &cellindexv1.ImportOptions{})
			require.Equal(t, end == 5, err == nil, "%d of the lines %q: %v", end, lines, err)
		}
	}
}
