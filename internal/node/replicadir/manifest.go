package replicadir

import (
	"errors"
	"fmt"
	"os"

	"github.com/vokara/cellindex/internal/base/atomicfile"
	"github.com/vokara/cellindex/internal/base/kv"
	"github.com/vokara/cellindex/internal/base/peerpb"
	"github.com/vokara/cellindex/internal/node/datadir"
)

// ReadManifest reads the manifest of the replica or archive called name, which is at path. It returns
// a suspect manifest without a replica ID if the file is missing or corrupt.
func ReadManifest(
	directory *datadir.Directory, name datadir.ReplicaName, path string,
) (*peerpb.ReplicaManifest, error) {
	fs, manifest := directory.FS(), &peerpb.ReplicaManifest{}
	content, err := atomicfile.ReadChecksummed(fs, fs.PathJoin(path, manifestName))
	if err != nil && !errors.Is(err, os.ErrNotExist) && !errors.Is(err, kv.ErrCorruption) {
		return nil, err
	}
	if err == nil {
		err = manifest.UnmarshalVT(content)
	}
	if err == nil {
		err = checkManifestOwner(manifest, directory, name)
	}
	if err != nil {
		return &peerpb.ReplicaManifest{Suspicion: &peerpb.Suspicion{Reason: err.Error(), Corrupt: true}}, nil
	}
	return manifest, nil
}

// checkManifestOwner rejects a replica directory that was copied from another
// cell, node or region.
func checkManifestOwner(
	manifest *peerpb.ReplicaManifest,
	directory *datadir.Directory,
	name datadir.ReplicaName,
) error {
	actual, expected := manifest.Owner, directory.NewTarget(directory.NodeName(), name.Cell)
	if !actual.EqualVT(expected) {
		return fmt.Errorf("manifest of %s is for %s, expected %s",
			name, datadir.FormatTarget(actual), datadir.FormatTarget(expected))
	}
	return nil
}

// WriteManifest replaces the manifest atomically and durably.
func (d Directory) WriteManifest(manifest *peerpb.ReplicaManifest) error {
	content, err := manifest.MarshalVT()
	if err != nil {
		return err
	}
	return atomicfile.WriteChecksummed(d.FS, d.joinPath(manifestName), content)
}
