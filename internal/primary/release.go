package primary

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// commandLevel counts the releases that have added a kind of command, or changed what one does.
//
// A voter waits at a command that it does not know, and ignores a field that it does not know, which would fork the
// history. So a command keeps its meaning for ever, and anything new is a new kind. That is proposed only after
// checkUpgraded, so that the group goes on while its voters are restarted one by one.
const commandLevel = 1

// levelOf gives a voter's commandLevel by its own last word, or else by that of the others. It is zero if nobody knows.
func (r *rooms) levelOf(name string) (level int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if own, heard := r.byName[name]; heard {
		return own.Commands
	}
	for _, other := range r.byName {
		level = max(level, other.Levels[name])
	}
	return level
}

func (r *rooms) levelsOf(members []consensus.Member) map[string]int {
	levels := map[string]int{}
	for _, member := range members {
		if level := r.levelOf(member.Name); level > 0 {
			levels[member.Name] = level
		}
	}
	return levels
}

// earlierRelease names the voters that are known to run one.
type earlierRelease []string

func (e earlierRelease) Error() string {
	return fmt.Sprintf("upgrade %s first", strings.Join(e, " and "))
}

// withKnownWatches leaves out a proposal's watches if a voter runs a release that does not know them. It fails rather
// than do so only for want of news.
func (g *Group) withKnownWatches(ctx context.Context, p *reflog.Proposal) (*reflog.Proposal, error) {
	if len(p.Watches) == 0 {
		return p, nil
	}
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	for {
		err := g.checkUpgraded(ctx)
		if _, mixed := errors.AsType[earlierRelease](err); mixed {
			p = new(*p)
			p.Watches = nil
			return p, nil
		}
		if err == nil || !parallel.Sleep(ctx, consensus.TickInterval) {
			return p, err
		}
	}
}

// checkUpgraded fails while a command of commandLevel would hold the group up. A voter of an earlier release waits at
// such a command until it is upgraded. So one that was heard is left behind only while it is out of touch, and only on
// an operator's word, or once a decision has left it behind anyway.
func (g *Group) checkUpgraded(ctx context.Context) error {
	mayLeave := repo.IsCommanded(ctx) || g.Decided().InLog
	s := g.standing()
	var earlier []string
	var able int
	for _, member := range s.Members {
		switch heard, inTouch := g.rooms.of(member.Name); {
		case g.rooms.levelOf(member.Name) >= commandLevel && !member.Learner:
			able++
		case heard.Commands < commandLevel && (inTouch || !heard.at.IsZero() && !mayLeave):
			earlier = append(earlier, member.Name)
		}
	}
	if len(earlier) > 0 {
		return fmt.Errorf("%w: %w", repo.ErrUnavailable, earlierRelease(earlier))
	}
	if able <= len(s.Voters())/2 {
		return fmt.Errorf("%w: %s has not heard from a majority of the voters", repo.ErrUnavailable, g.name)
	}
	return nil
}
