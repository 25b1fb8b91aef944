package peerpb

// ReadSettings decodes the control backup of a routing map for readers that can work
// without it. The result is empty if the backup is absent or malformed.
func ReadSettings(controlBackup []byte) *ControlState {
	state := &ControlState{}
	if err := state.UnmarshalVT(controlBackup); err != nil {
		return &ControlState{}
	}
	return state
}
