package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

const pollInterval = 200 * time.Millisecond

// Spread is how far a position has come.
type Spread struct {
	Position reflog.Position `json:"position"`
	Done     bool            `json:"done"`
	// Reached counts the relays and replicas that have reported the position, and Lacking names the others.
	Reached int      `json:"reached"`
	Lacking []string `json:"lacking"`
	// Strangers is that of the status.Cluster.
	Strangers bool `json:"strangers,omitempty"`
}

// Goal is what to wait for.
type Goal struct {
	// Position is nil for the primary's at the first look that a majority confirms.
	Position *reflog.Position
	// Whole asks that each node also holds the data that it keeps, and does not only read it through.
	Whole bool
}

// Wait returns once every follower has reached goal, or when ctx ends. For Whole, every voter must also say that it
// has copied everything. Wait fails only if it never saw the cluster.
func Wait(ctx context.Context, client *httpapi.Client, goal Goal, progress func(httpapi.Progress)) (Spread, error) {
	var spread Spread
	began, unseen := time.Now(), errors.New("the node gave no answer in time")
	for ticks := time.Tick(pollInterval); ; {
		switch s, err := client.Status(ctx); {
		case err != nil && !httpapi.Temporary(err):
			return spread, err
		case err == nil && s.Cluster != nil && s.Cluster.Unconfirmed && goal.Position == nil:
			unseen = fmt.Errorf("%s cannot confirm that it still leads, so the latest position is unknown",
				s.Cluster.Leader)
		case err == nil && s.Cluster != nil:
			if goal.Position == nil {
				goal.Position = new(latestIn(s))
			}
			lost := cmp.Or(s.Cluster.Holes.Check(*goal.Position), s.Cluster.Setbacks.Check(*goal.Position))
			if lost != nil {
				return Spread{}, lost
			}
			spread, unseen = goal.spreadIn(s.Cluster, time.Since(began)), nil
			if spread.Done {
				return spread, nil
			}
			progress(httpapi.Progress{
				Done: uint64(spread.Reached), Total: uint64(spread.Reached + len(spread.Lacking)),
			})
		case unseen == nil || ctx.Err() != nil:
		case err == nil:
			unseen = fmt.Errorf("%s cannot reach the leader", s.Node.Name)
		default:
			unseen = err
		}
		select {
		case <-ctx.Done():
			return spread, unseen
		case <-ticks:
		}
	}
}

// latestIn allows for a voter that has confirmed a write which the leader has yet to apply.
func latestIn(s httpapi.Status) reflog.Position {
	if s.Node.Epoch != s.Cluster.Epoch {
		return s.Cluster.Position
	}
	return max(s.Node.Position, s.Cluster.Position)
}

// spreadIn says how far the goal is met. A node's word that it is whole counts only if it was given during the wait,
// because it may have been wiped since an earlier one.
func (g Goal) spreadIn(cluster *status.Cluster, waited time.Duration) Spread {
	position := *g.Position
	spread := Spread{Position: position, Lacking: []string{}}
	for _, member := range cluster.Nodes {
		unheard := member.Age < 0 || member.Age > waited
		switch {
		case g.Whole && (member.Whole < position || member.FillsHistory || unheard):
			spread.Lacking = append(spread.Lacking, member.Name)
		case member.Role == status.Primary: // a read there is of the latest position, unless it has a bound of its own
		case member.Position >= position && member.Epoch == cluster.Epoch && member.State != status.Stopped:
			spread.Reached++
		default:
			spread.Lacking = append(spread.Lacking, member.Name)
		}
	}
	spread.Lacking = append(spread.Lacking, cluster.Lingering...)
	spread.Strangers = cluster.Strangers
	spread.Done = len(spread.Lacking) == 0 && !spread.Strangers && cluster.Position >= position
	return spread
}
