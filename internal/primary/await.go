package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// This file has the waits of a writer whose commit went ahead as a long shipment.

const (
	// Voters get votersPatience and a second for each patienceBytes.
	votersPatience = 3 * writePatience
	// A writer waits for the followers only from awaitedBytes on. A smaller commit is there moments after its entry.
	// They get a second, and another for each followerBytes.
	awaitedBytes  = 32 << 20
	followerBytes = 16 << 20
)

// awaitMajority returns when a majority of the voters have the chunks of an announced shipment, and the leader, or the
// voter on the way to it, has them or has failed to. This only keeps the Raft log moving: each voter checks again before
// it acknowledges the entry.
func (g *Group) awaitMajority(ctx context.Context, id uint64, size int64) error {
	late := errors.New("no majority of the voters copied the commit in time")
	ctx, cancel := context.WithTimeoutCause(ctx, votersPatience+time.Duration(size/patienceBytes)*time.Second, late)
	defer cancel()
	var own answer
	if err := g.store.SyncAdmitted(ctx); err != nil {
		own.Failure = err.Error()
	}
	for {
		heard, s := g.announcements.heard.Next(), g.standing()
		answers, voters := g.announcements.answersTo(id), s.Voters()
		answers[g.name] = own
		var have int
		var failures []error
		for _, name := range voters {
			switch found, answered := answers[name]; {
			case found.Failure != "":
				failures = append(failures, fmt.Errorf("%s: %s", name, found.Failure))
			case answered:
				have++
			case !s.current:
				if err := g.links.failure(name); err != nil {
					failures = append(failures, err)
				}
			}
		}
		nearest := s.towardsLeader()
		_, answered := answers[nearest]
		if have > len(voters)/2 && (answered || !slices.Contains(s.others(), nearest) || g.links.isDown(nearest)) {
			return nil
		}
		if len(voters)-len(failures) <= len(voters)/2 {
			return errors.Join(errors.New("no majority of the voters could copy the commit"), errors.Join(failures...))
		}
		if parallel.Await(ctx, heard) != nil {
			return context.Cause(ctx)
		}
	}
}

// awaitFollowers waits until all live followers have an announced shipment, so that it is warm when it shows. Once half
// do, the rest get half as long again. Those that are still behind then read through.
func (g *Group) awaitFollowers(ctx context.Context, id uint64, size int64) {
	if size < awaitedBytes {
		return
	}
	began, patience := time.Now(), time.Second*time.Duration(1+size/followerBytes)
	for most := false; ; {
		heard := g.announcements.heard.Next()
		count, err := g.countPrefetched(ctx, id)
		if leaders := g.announcements.answersTo(id)[g.standing().Leader].Followers; leaders != nil {
			count, err = *leaders, nil
		}
		if err != nil || count.Have == count.Live {
			return
		}
		if !most && 2*count.Have >= count.Live {
			most, patience = true, min(patience, max(time.Since(began)*3/2, tidyInterval))
		}
		select {
		case <-heard:
		case <-time.After(patience - time.Since(began)):
			return
		case <-ctx.Done():
			return
		}
	}
}
