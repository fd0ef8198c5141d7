package node

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// CheckSource implements repo.Mirroring. A read may accept a stale mirror in the ways that it may accept a stale node.
func (i *instance) CheckSource(view repo.View, database string, need repo.Need) (unproven bool, _ error) {
	cfg := i.config.Load()
	var accepted time.Time
	if need.MaxStaleness > 0 && !need.Latest {
		accepted = time.Now().Add(-min(need.MaxStaleness, cmp.Or(cfg.MaxStalenessCap.Duration, need.MaxStaleness)))
	}
	err := i.staleMirrors.check(view, database, accepted)
	if errors.Is(err, repo.ErrStaleMirror) && i.waiver.heeded.Load() && need.MaxStaleness == 0 && !need.Latest {
		return true, nil
	}
	return false, err
}

// staleMirrors judges reads by the marks in their views. It is safe for concurrent use.
type staleMirrors struct {
	records decision.Records
	last    atomic.Pointer[staleAt]
}

type staleAt struct {
	head  reflog.Hash
	stale map[string]time.Time
}

// check fails if a database, in any letter case, is a stale mirror in view, which no rights have filtered. It spares a
// mirror that was equal to its source after the time accepted, unless that is zero. It reads no ref while the head
// stays the same.
func (c *staleMirrors) check(view repo.View, database string, accepted time.Time) error {
	at, head := c.last.Load(), view.Head().Hash
	if at == nil || at.head != head {
		record, err := c.records.At(view)
		if err != nil {
			return err
		}
		at = &staleAt{head, make(map[string]time.Time)}
		for name, synced := range record.Stale {
			// A mirror whose name is another database's in other letters has no refs, and has no say over that database.
			err := reflog.CheckDatabaseTwin(view, name)
			if err == nil {
				at.stale[name] = synced
			} else if _, isTwin := errors.AsType[*reflog.TwinError](err); !isTwin {
				return err
			}
		}
		c.last.Store(at)
	}
	for name, synced := range at.stale {
		if strings.EqualFold(name, database) && (accepted.IsZero() || synced.Before(accepted)) {
			return fmt.Errorf("%w: the mirror %s %w; see `relaychain status`, or keep what is here with "+
				"`relaychain mirror --stop %[2]s`", repo.ErrStale, name, repo.ErrStaleMirror)
		}
	}
	return nil
}
