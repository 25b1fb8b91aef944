package status

// FindVoterWithoutData returns the node of a voter that is known to have no valid files, or "".
func (c *Cell) FindVoterWithoutData() string {
	for _, replica := range c.Status.Replicas {
		if replica.Voter && (replica.State == stateMissing || replica.State == stateSuspect) {
			return replica.Node
		}
	}
	return ""
}
