package cellindexv1

import (
	"fmt"
	"strconv"
	"strings"
)

// CellID identifies a cell within its region. Data cells start at 1.
type CellID uint32

// ControlCell is the ID of the control cell, which owns no span.
const ControlCell CellID = 0

const controlCellName = "control"

func (id CellID) String() string {
	if id == ControlCell {
		return controlCellName
	}
	return fmt.Sprintf("cell-%03d", uint32(id))
}

// ParseCellID parses the output of CellID.String, or a bare cell number.
func ParseCellID(text string) (CellID, error) {
	if text == controlCellName {
		return ControlCell, nil
	}
	number, err := strconv.ParseUint(strings.TrimPrefix(text, "cell-"), 10, 32)
	if err != nil || number == 0 {
		return 0, fmt.Errorf("cell ID is %q, expected a name such as cell-001", text)
	}
	return CellID(number), nil
}

// MarshalText implements encoding.TextMarshaler.
func (id CellID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *CellID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseCellID(string(text))
	return err
}
