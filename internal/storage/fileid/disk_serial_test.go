package fileid

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestDiskSerialsAreFoundBelowPartitionsAndVolumes(t *testing.T) {
	newLink := func(target string) *fstest.MapFile {
		return &fstest.MapFile{Mode: fs.ModeSymlink, Data: []byte(target)}
	}
	sysfs := t.TempDir()
	require.NoError(t, os.CopyFS(sysfs, fstest.MapFS{
		"nvme0n1/wwid":                {Data: []byte("eui.2\n")},
		"nvme0n1/nvme0n1p1/partition": {Data: []byte("1\n")},
		"sda/device/wwid":             {Data: []byte("naa.1\n")},
		"sdb/device/wwid":             {Data: []byte("naa.1\n")},
		"vda/serial":                  {},
		"md0/slaves/nvme0n1p1":        newLink("../../nvme0n1/nvme0n1p1"),
		"md0/slaves/vda":              newLink("../../vda"),
		"dm-0/slaves/md0":             newLink("../../md0"),
		"dm-0/slaves/sda":             newLink("../../sda"),
		"dm-0/slaves/sdb":             newLink("../../sdb"),
	}))
	for device, expected := range map[string][]string{
		"nvme0n1/nvme0n1p1": {"eui.2"},
		"dm-0":              {"eui.2", "naa.1"},
		"vda":               nil,
		"absent":            nil,
	} {
		require.Equal(t, expected, listDiskSerials(filepath.Join(sysfs, device)), device)
	}
}
