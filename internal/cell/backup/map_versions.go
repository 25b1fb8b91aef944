package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/vokara/cellindex/internal/base/routing"
)

// mapVersionsDirectory has an empty blob with the version of the newest stored map, which shows the loss of that map.
const mapVersionsDirectory = "map-versions"

type mapVersionName routing.Version

func (n mapVersionName) String() string {
	return fmt.Sprintf("%020d-%020d", n.ControlEpoch, n.Sequence)
}

func parseMapVersionName(text string) (n mapVersionName, err error) {
	_, err = fmt.Sscanf(text, "%d-%d", &n.ControlEpoch, &n.Sequence)
	return n, err
}

// findMapVersion returns zero if no version is recorded.
func (r *Region) findMapVersion(ctx context.Context) (routing.Version, error) {
	names, err := listParsedNames(ctx, r.Root.openSubdirectory(mapVersionsDirectory), "", parseMapVersionName)
	if len(names) == 0 {
		return routing.Version{}, err
	}
	return routing.Version(names[len(names)-1]), err
}

func (r *Region) recordMapVersion(ctx context.Context, version routing.Version) error {
	if recorded, err := r.findMapVersion(ctx); err != nil || recorded.Compare(version) >= 0 {
		return err
	}
	versions, name := r.Root.openSubdirectory(mapVersionsDirectory), mapVersionName(version).String()
	if err := versions.WriteEmptyBlob(ctx, name); err != nil {
		return err
	}
	return versions.deleteBlobsBefore(ctx, name)
}

// findMapLoss returns nil unless the region has had a later routing map than the newest intact one,
// or than that of ReadNewestMap. The marks of ends show a map whose upload has failed.
func (r *Region) findMapLoss(ctx context.Context, ends []End) (*Loss, error) {
	expected, err := r.findMapVersion(ctx)
	if err != nil {
		return nil, err
	}
	for _, end := range ends {
		expected = GetLaterVersion(expected, end.mark.MapVersion)
	}
	names, err := r.listMaps(ctx)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	newest, damage := r.readMap(ctx, names[len(names)-1])
	if err = damage; errors.Is(damage, ErrDamaged) {
		newest, _, err = r.readLastIntactMap(ctx, names)
	}
	if err != nil {
		return nil, err
	}
	if damage == nil && newest.Version().Compare(expected) >= 0 {
		return r.skippedMapLoss.Load(), nil
	}
	return newMapLoss(newest, cmp.Or(damage, fmt.Errorf("the backup lacks routing map %v", expected))), nil
}

func newMapLoss(restored *routing.Map, cause error) *Loss {
	return &Loss{
		Name: fmt.Sprintf("routing-map:%v", restored.Version()),
		Description: fmt.Sprintf("the region loses the changes of its settings after routing map %v, "+
			"and can own buckets again that it has cut over since: %v",
			restored.Version(), cause),
	}
}
