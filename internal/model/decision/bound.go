package decision

import (
	"fmt"
	"time"
)

// Bound is for how long one mirror is served without its source, in place of the leader's max_staleness.
type Bound struct {
	MaxStaleness time.Duration
	// LostAt is when the present outage of the source began, in Unix seconds, or zero. Such a bound may span many
	// leaders, and they count from here.
	LostAt int64
}

// BoundEdit sets a mirror's Bound. Zero takes it away.
type BoundEdit struct {
	Database     []byte
	MaxStaleness time.Duration
}

// OutageEdit sets LostAt, if the mirror has a Bound.
type OutageEdit struct {
	Database []byte
	LostAt   int64
}

func (r *Record) setBound(e BoundEdit) error {
	database := string(e.Database)
	bound := Bound{MaxStaleness: e.MaxStaleness, LostAt: r.Bounds[database].LostAt}
	if synced, stale := r.Stale[database]; stale && bound.LostAt == 0 {
		bound.LostAt = synced.Unix()
	}
	switch {
	case r.Mirrors[database] == "":
		return fmt.Errorf("%.80q is not a mirror", database)
	case e.MaxStaleness <= 0:
		delete(r.Bounds, database)
	default:
		r.Bounds[database] = bound
	}
	return nil
}

func (r *Record) setOutage(e OutageEdit) {
	if bound, has := r.Bounds[string(e.Database)]; has {
		bound.LostAt = e.LostAt
		r.Bounds[string(e.Database)] = bound
	}
}
