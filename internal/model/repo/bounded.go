package repo

import "time"

// Bounded is a node that limits how stale it may be for a user of the cluster, who may have been removed meanwhile.
type Bounded interface{ UsersLimit() time.Duration }
