package repo

import "time"

// Bounded is a node that limits how stale it may be for a user of the cluster, who may have been removed meanwhile.
type Bounded interface {
	UsersLimit() time.Duration
	// CheckUsers fails with ErrStale while the node is past that limit. A view that is open then serves such a user no
	// further request.
	CheckUsers() error
}
