package vcs

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

const (
	// mostUncounted is how many branches a database may have without a census. A draw reads them in about 30 ms.
	mostUncounted = 3000
	// censusInterval is the number of the log's entries after which a census is renewed.
	censusInterval = 1024
	// censusRest is how many times longer the taker rests than it has worked, within the next two bounds.
	censusRest         = 10
	shortestCensusRest = 250 * time.Millisecond
	longestCensusRest  = time.Minute
	censusCacheBytes   = 8 << 20
	// mostPeaks is where a census is taken anew, to be rid of the tables that are gone.
	mostPeaks = 20_000
)

// CensusTaker renews the census of each database that has many branches, while its voter leads.
// Nothing but the speed of a table's first generated key depends on it.
type CensusTaker struct {
	node repo.Node
	// mirrors gives the databases that take no writes, and so generate no keys.
	mirrors func() map[string]string
	logger  *slog.Logger
	cache   *table.Cache
}

// NewCensusTaker is for a voter.
func NewCensusTaker(node repo.Node, mirrors func() map[string]string, logger *slog.Logger) *CensusTaker {
	return &CensusTaker{node, mirrors, logger, table.NewCache(censusCacheBytes)}
}

// Run returns when ctx has ended. It polls, since a wait for a position would be woken by every commit.
func (t *CensusTaker) Run(ctx context.Context) {
	sequencer, due := t.node.Sequencer(), reflog.Position(censusInterval)
	for rest := shortestCensusRest; parallel.Sleep(ctx, rest); {
		rest = shortestCensusRest
		if !sequencer.Leading() {
			continue
		}
		view, err := sequencer.Applied(ctx, 0)
		if err != nil {
			continue
		}
		if began, at := time.Now(), view.Head().Position; at >= due {
			written, err := t.Take(ctx, view)
			if err != nil {
				t.logger.Debug("cannot renew a census of AUTO_INCREMENT values", "error", err)
			}
			due = at + reflog.Position(written) + censusInterval //nolint:gosec // a count of entries
			rest = min(max(censusRest*time.Since(began), shortestCensusRest), longestCensusRest)
		}
		view.Release()
	}
}

// Take brings the censuses up to a view, and returns how many entries it has written for that.
func (t *CensusTaker) Take(ctx context.Context, view repo.View) (written int, failures error) {
	databases, failures := view.Databases()
	mirrors := t.mirrors()
	for _, database := range databases {
		if _, isMirror := mirrors[database]; isMirror {
			continue
		}
		if renewed, err := t.renew(ctx, view, database); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", database, err))
		} else if renewed {
			written++
		}
	}
	return written, failures
}

func (t *CensusTaker) renew(ctx context.Context, view repo.View, database string) (bool, error) {
	taken, old, err := readCensus(ctx, view, database)
	if err != nil {
		return false, err
	}
	if taken.Position == 0 {
		if few, err := allHeads(ctx, view, database, mostUncounted); few != nil || err != nil {
			return false, err
		}
	} else if len(taken.Peaks) > mostPeaks {
		taken = census{}
	}
	if taken, err = taken.advanced(ctx, view, database, t.cache); err != nil {
		return false, err
	}
	text, err := json.Marshal(taken)
	if err != nil {
		return false, err
	}
	return true, writeProperties(ctx, t.node, database, setting{censusProperty, old, string(text)})
}
