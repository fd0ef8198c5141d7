package decision

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// ErrStaleMirror refuses a read of a mirror that has lost its source. It comes with repo.ErrStale.
var ErrStaleMirror = errors.New("has been without its source for longer than max_staleness")

// StalePrefix begins the names of the refs that mark mirrors as stale.
const StalePrefix = factPrefix + staleFact + "/"

// StaleMirrors remembers which mirrors were stale at the last look. It is safe for concurrent use.
type StaleMirrors struct{ last atomic.Pointer[staleAt] }

type staleAt struct {
	head      reflog.Hash
	version   reflog.State
	databases []string
}

// Check fails if a database, in any letter case, is a stale mirror in view, which no rights have filtered. It reads no
// ref while the head stays the same, and one while the decisions do.
func (c *StaleMirrors) Check(view repo.View, database string) error {
	at := c.last.Load()
	if at == nil || at.head != view.Head().Hash {
		var err error
		if at, err = readStale(view, at); err != nil {
			return err
		}
		c.last.Store(at)
	}
	i := slices.IndexFunc(at.databases, func(stale string) bool { return strings.EqualFold(stale, database) })
	if i < 0 {
		return nil
	}
	return fmt.Errorf("%w: the mirror %s %w; mend the source, or keep what is here with "+
		"`relaychain mirror --stop %[2]s`", repo.ErrStale, at.databases[i], ErrStaleMirror)
}

func readStale(view repo.View, earlier *staleAt) (*staleAt, error) {
	version, err := view.Ref(reflog.Ref{Database: reflog.ClusterDatabase, Name: versionRef})
	if err != nil {
		return nil, err
	}
	at := &staleAt{head: view.Head().Hash, version: version}
	if earlier != nil && earlier.version == version {
		at.databases = earlier.databases
		return at, nil
	}
	r, err := read(view, StalePrefix)
	for database := range r.Stale {
		at.databases = append(at.databases, database)
	}
	return at, err
}
