package remote

import (
	"os"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// mirrorFetches has the last time at which a Dolt client was shown the refs of a mirror. That client may be the mirror's
// source, which would then bring back what it has just deleted.
type mirrorFetches struct{ last atomic.Pointer[time.Time] }

// resume counts a start as a fetch, if an earlier process has served any client.
func (f *mirrorFetches) resume(roots *rootStore) {
	if _, err := os.Stat(roots.path); err == nil {
		f.last.Store(new(time.Now()))
	}
}

func (f *mirrorFetches) note(view repo.View, database string) error {
	cursor, err := view.Ref(reflog.Ref{Database: database, Name: string(property.Cursor)})
	if cursor.Exists() {
		f.last.Store(new(time.Now()))
	}
	return err
}

// MirrorFetched is the time since the node last gave a Dolt client a root of a mirror, or zero if it never has.
func (s *Server) MirrorFetched() time.Duration {
	if last := s.mirrorFetches.last.Load(); last != nil {
		return max(time.Since(*last), 1)
	}
	return 0
}
