package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
)

// header is the first line of a history file.
type header struct {
	*History
	// CallCount exposes a truncated file, which could hide a violation.
	CallCount int `json:"call_count"`
}

// Save writes h to path as JSON lines.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffered := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffered)
	err = encoder.Encode(header{h, len(h.Calls)})
	for i := 0; err == nil && i < len(h.Calls); i++ {
		err = encoder.Encode(&h.Calls[i])
	}
	return cmp.Or(err, buffered.Flush(), file.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decoder := json.NewDecoder(bufio.NewReader(file))
	decoder.DisallowUnknownFields()
	loaded := header{History: &History{}}
	if err := decoder.Decode(&loaded); err != nil {
		return nil, fmt.Errorf("read the first line of history %s: %w", path, err)
	}
	for len(loaded.Calls) < loaded.CallCount {
		var call Call
		if err := decoder.Decode(&call); err != nil {
			return nil, fmt.Errorf("read call %d of %d in history %s: %w",
				len(loaded.Calls)+1, loaded.CallCount, path, err)
		}
		loaded.Calls = append(loaded.Calls, call)
	}
	return loaded.History, nil
}
