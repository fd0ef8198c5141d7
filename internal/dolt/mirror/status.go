package mirror

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// State is what a mirror is doing, as one node sees it.
type State string

// The states of a mirror.
const (
	Copying   State = "copying"
	Following State = "following"
	Failing   State = "failing"
	// Paused is a continuous mirror that waits for an operator.
	Paused State = "paused"
	// OnLeader is the state of a continuous mirror on a voter that does not lead.
	OnLeader State = "on the leader"
	// Unfinished is a single copy that runs on another voter, or whose node has just died.
	Unfinished State = "unfinished"
)

// Status describes a mirror. It has no credentials.
type Status struct {
	Database string `json:"database"`
	Source   string `json:"source"`
	State    State  `json:"state"`
	// Position is that of the last round that succeeded. The database has all that the source did before Synced.
	Position reflog.Position `json:"position,omitempty"`
	Synced   time.Time       `json:"synced,omitzero"`
	// Lag is the time since Synced, or since this node began to follow. Only the leader knows it.
	Lag time.Duration `json:"lag_ns,omitempty"`
	// Lost is for how long the source has been of no use, which only the leader knows. Past MaxStaleness the mirror is
	// stale.
	Lost         time.Duration `json:"lost_ns,omitempty"`
	MaxStaleness time.Duration `json:"max_staleness_ns,omitempty"`
	// Exact says that the mirror follows the source's journal, change by change. Gap is the last time that it did not.
	Exact bool `json:"exact"`
	Gap   Gap  `json:"gap,omitzero"`
	// ChunksDone and ChunksKnown are the progress of the present round.
	ChunksDone  uint64 `json:"chunks_done,omitempty"`
	ChunksKnown uint64 `json:"chunks_known,omitempty"`
	Error       string `json:"error,omitempty"`
}

// Statuses lists the mirrors by database.
func (r *Runner) Statuses() []Status {
	records, configured := r.opts.Mirrors.Mirrors(), r.opts.Configured()
	statuses := make(map[string]Status)
	r.mu.Lock()
	defer r.mu.Unlock()
	for database, record := range records {
		c, err := parseOwnership(record)
		status := Status{Database: database, Source: c.source.String(), State: Unfinished}
		switch j := r.jobs[database]; {
		case err != nil:
			status.State, status.Error = Failing, err.Error()
		case c.phase == paused:
			status.State = Paused
			status.Error = fmt.Sprintf("%s. Mend the source and run `relaychain mirror --follow` again, add --yes to "+
				"take the source as it is, or keep what is here with `relaychain mirror --stop %s`", c.note, database)
		case j != nil:
			status = j.update(func(*Status) {})
			if c.leaderCopies() {
				status.Lag = time.Since(cmp.Or(status.Synced, j.began))
			}
		case c.leaderCopies() && r.opts.Mirrors.Leading():
			status.State = Copying
		case c.leaderCopies():
			status.State = OnLeader
		}
		if c.lasts() {
			status.Lost, status.MaxStaleness = r.watched[database].lost, r.boundOf(database)
		}
		statuses[database] = status
	}
	for database, text := range configured {
		if _, err := parseEncrypted(text, r.opts.Secret); err != nil {
			statuses[database] = Status{
				Database: database, State: Failing, Error: fmt.Sprintf("the mirrors setting: %v", err),
			}
		}
	}
	list := make([]Status, 0, len(statuses))
	for _, database := range slices.Sorted(maps.Keys(statuses)) {
		list = append(list, statuses[database])
	}
	return list
}
