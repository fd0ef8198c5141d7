package decision

// Waiver is the record of a joined replica that asks to serve without proof. Such a replica never grows too stale to
// answer, so whichever node is promoted must know of it.
type Waiver struct {
	// Start is the start number of the replica's process.
	Start uint64
	// Granted says that every node that could be promoted has the record. Only then may that process act on it.
	Granted bool
}

// Waives reports whether a joined replica's process may serve without proof.
func (r Record) Waives(name string, start uint64) bool {
	return start != 0 && r.Waivers[name] == Waiver{Start: start, Granted: true}
}

func (r *Record) setWaivers(changes map[string]*Waiver) {
	for name, waiver := range changes {
		if waiver == nil {
			delete(r.Waivers, name)
		} else {
			r.Waivers[name] = *waiver
		}
	}
}
