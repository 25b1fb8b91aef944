package cell

// StartRead takes a read as far as loading the ownership. The returned function takes the remaining steps.
func (l *Leader) StartRead(call Call) (finish func() Result) {
	term, state := l.getReplica().TermState(), l.applied.Load()
	return func() Result {
		l.evaluateReads(term, state, []*Call{&call}, foregroundRead)
		return call.result
	}
}
