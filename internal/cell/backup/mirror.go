package backup

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
)

// The absence of a retirement or a fork permits a restore, and nothing else shows its loss.
// Each therefore has an empty blob with the same path below mirrorDirectory, and either of the two counts.
const mirrorDirectory = "mirror"

func (d Directory) openMirror() Directory {
	d.path = path.Join(mirrorDirectory, d.path)
	return d
}

// writeMirrored writes the blob name, and then its mirror.
func (d Directory) writeMirrored(ctx context.Context, name fmt.Stringer, stored message) error {
	if err := d.WriteMessage(ctx, name.String(), stored); err != nil {
		return err
	}
	return d.openMirror().WriteEmptyBlob(ctx, name.String())
}

type mirroredName interface {
	comparable
	fmt.Stringer
}

// listMirroredNames returns the sorted names that d or its mirror has.
func listMirroredNames[Name mirroredName](
	ctx context.Context, d Directory, parse func(string) (Name, error),
) ([]Name, error) {
	names, err := listParsedNames(ctx, d, "", parse)
	if err != nil {
		return nil, err
	}
	mirrored, err := listParsedNames(ctx, d.openMirror(), "", parse)
	names = append(names, mirrored...)
	slices.SortFunc(names, func(a, b Name) int { return strings.Compare(a.String(), b.String()) })
	return slices.Compact(names), err
}
