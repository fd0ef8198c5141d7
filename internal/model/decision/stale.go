package decision

import "time"

// StaleEdit marks a mirror as stale or as current. It does nothing unless the mirror has that source.
type StaleEdit struct {
	MirrorEdit
	Stale bool
	// Synced is as in Record.Stale, in Unix seconds.
	Synced int64
}

func (r *Record) setStale(e StaleEdit) {
	switch database := string(e.Database); {
	case len(e.Source) == 0 || r.Mirrors[database] != string(e.Source):
	case !e.Stale:
		delete(r.Stale, database)
	case r.Stale[database].IsZero():
		r.Stale[database] = time.Unix(max(e.Synced, 0), 0).UTC()
	}
}
