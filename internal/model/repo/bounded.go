package repo

import "time"

// Bounded is a node that limits how stale it may be for a user of the cluster, who may have been removed meanwhile.
type Bounded interface {
	UsersLimit() time.Duration
	// CheckUsers fails with ErrStale while the node is past that limit. A view that is open then serves such a user no
	// further request.
	CheckUsers() error
}

// Timely is a node that bounds the staleness of a read that has no bound of its own.
type Timely interface {
	MaxStaleness() time.Duration
}

// Mirroring is a node that knows which of its databases have lost the sources that they mirror.
type Mirroring interface {
	// CheckSource fails with ErrStale if a read with this need must not use the refs that a database has in view, which
	// no rights have filtered. Unproven is as in View.
	CheckSource(view View, database string, need Need) (unproven bool, _ error)
}
