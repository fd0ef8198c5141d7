package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// maxMirrorSource bounds a mirror's source in bytes.
const maxMirrorSource = 4096

// SetMirror gives a database to a source, or takes it back if source is empty.
func (g *Group) SetMirror(ctx context.Context, database, source string) error {
	if err := checkMirror(database, source); err != nil {
		return err
	}
	edit := decision.MirrorEdit{Database: []byte(database), Source: []byte(source)}
	return g.Decide(ctx, reflog.Author{}, decision.Edit{Mirror: &edit})
}

// ReplaceMirror implements repo.Mirrors.
func (g *Group) ReplaceMirror(ctx context.Context, database, old, source string) error {
	if err := checkMirror(database, source); err != nil {
		return err
	}
	swap := decision.MirrorSwap{Old: []byte(old)}
	swap.Database, swap.Source = []byte(database), []byte(source)
	return g.Decide(ctx, reflog.Author{}, decision.Edit{Swap: &swap})
}

// MarkMirror implements repo.Mirrors.
func (g *Group) MarkMirror(ctx context.Context, database, source string, stale bool, synced time.Time) error {
	if _, marked := g.Decided().Stale[database]; marked == stale {
		return nil
	}
	mark := decision.StaleEdit{Stale: stale, Synced: synced.Unix()}
	mark.Database, mark.Source = []byte(database), []byte(source)
	return g.Decide(ctx, reflog.Author{}, decision.Edit{Stale: &mark})
}

func checkMirror(database, source string) error {
	if err := (&reflog.Proposal{Database: database}).Validate(); err != nil {
		return err
	}
	if len(source) > maxMirrorSource {
		return fmt.Errorf("a mirror's source has at most %d bytes", maxMirrorSource)
	}
	return nil
}

// Mirrors maps databases to their sources.
func (g *Group) Mirrors() map[string]string { return maps.Clone(g.Decided().Mirrors) }

// InTouch implements repo.Mirrors.
func (g *Group) InTouch(voter string) bool {
	_, heard := g.rooms.Of(voter)
	return heard
}

// IsLed reports whether this voter hears from a leader, and knows no reason why the group takes no writes.
func (g *Group) IsLed() bool {
	leader := g.seat.standing().Leader
	return leader != "" && leader != g.name && g.InTouch(leader) && g.seat.refusal() == nil
}

// Leading reports whether this node leads the group now.
func (g *Group) Leading() bool {
	s := g.seat.standing()
	return s.Leader == g.name && s.current
}

// Voters lists the members that this node knows of, or before it knows any, the configured peers.
func (g *Group) Voters() []Voter {
	members, voters := g.seat.standing().Members, slices.Clone(g.settings.Load().Peers)
	if len(members) > 0 {
		voters = voters[:0]
	}
	for _, member := range members {
		member.Address = g.links.address(member.Name)
		voters = append(voters, Voter(member))
	}
	slices.SortFunc(voters, byName)
	return voters
}

func byName(a, b Voter) int { return cmp.Compare(a.Name, b.Name) }

// AddVoter adds a member, which votes once it has caught up. For an existing member it records the address.
func (g *Group) AddVoter(ctx context.Context, voter Voter) error {
	return g.ReplaceVoter(ctx, "", voter)
}

// ReplaceVoter adds a member. Once that has caught up and votes, old is removed. It waits a few seconds for this.
func (g *Group) ReplaceVoter(ctx context.Context, old string, voter Voter) error {
	if err := machine.CheckVoter(consensus.Member(voter)); err != nil {
		return err
	}
	if g.seat.roster().Rules.Forgets(voter.Name) {
		return fmt.Errorf("%s was forgotten: readmit it first", voter.Name)
	}
	if err := g.checkNoFollower(ctx, voter.Name); err != nil {
		return err
	}
	if err := roster.CheckName(old); old != "" && err != nil {
		return err
	}
	if err := g.change(ctx, consensus.Change{Name: voter.Name, Address: voter.Address, Remove: old}); err != nil {
		return err
	}
	// A member that is not running yet, or has much to copy, is left to finish by itself.
	isDone := func(s standing) bool {
		member, _ := s.Find(voter.Name)
		return !member.Learner && (member.Replaces == "" || old == g.name) // a voter does not hear of its own leaving
	}
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	starting, cancel := context.WithTimeout(ctx, linkPatience)
	defer cancel()
	if !g.seat.until(starting, isDone) {
		g.seat.until(ctx, func(s standing) bool { return isDone(s) || g.links.isDown(voter.Name) })
	}
	if s := g.seat.standing(); isDone(s) {
		g.awaitOthersApplied(ctx, s)
	}
	return nil
}

// awaitOthersApplied waits briefly for the members in reach. Each counts a majority by the members that it has applied, so
// until then they might elect nobody without this one.
func (g *Group) awaitOthersApplied(ctx context.Context, s standing) {
	ctx, cancel := context.WithTimeout(ctx, linkPatience)
	defer cancel()
	for lagging := s.others(); len(lagging) > 0 && parallel.Sleep(ctx, consensus.TickInterval); {
		var applied []string
		g.seat.tell(func(core *consensus.Core) { applied = core.HaveApplied(s.Applied.Index) })
		lagging = slices.DeleteFunc(lagging, func(name string) bool { return slices.Contains(applied, name) || g.links.isDown(name) })
	}
}

// checkNoFollower refuses the name of a follower that does not fall silent. As a member it would lose its hold, and no
// wait would count it.
func (g *Group) checkNoFollower(ctx context.Context, name string) error {
	for began := time.Now(); ; {
		cluster, err := g.Cluster(ctx)
		follower := slices.IndexFunc(cluster.Nodes, func(m status.Member) bool {
			return m.Name == name && m.Role != status.Primary
		})
		if err != nil || follower < 0 {
			return err
		}
		m, waited := cluster.Nodes[follower], time.Since(began)
		switch {
		case m.Age >= protocol.Silence, m.Age < 0 && waited >= protocol.Silence:
			return nil
		case m.Age >= 0 && waited >= protocol.Silence:
			return fmt.Errorf("%s is a %s that runs: choose another name, or stop it first", name, m.Role)
		case !parallel.Sleep(ctx, consensus.TickInterval):
			return ctx.Err()
		}
	}
}

// RemoveVoter takes a member out of the group, unless the rest that are in touch would be no majority.
func (g *Group) RemoveVoter(ctx context.Context, name string) error {
	if err := roster.CheckName(name); err != nil {
		return err
	}
	if name == g.name { // it would never hear the outcome
		return errors.New("a voter cannot remove itself: ask another")
	}
	return g.change(ctx, consensus.Change{Remove: name})
}

// change waits for the hearing, which goes by what the members remember, so that other members could end or prolong it.
func (g *Group) change(ctx context.Context, change consensus.Change) error {
	if err := g.seat.awaitHearing(ctx); err != nil {
		return fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	return g.seat.execute(ctx, 0, func(core *consensus.Core, _ consensus.ID) { core.SubmitChange(change) }).Err
}

// Coordinates implements repo.Node. The coordinator is the voter whose name comes first, rather than the leader, so
// that a client can be configured with its address, and no election takes a lock from its holder.
func (g *Group) Coordinates() error {
	for _, voter := range g.Voters() {
		if voter.Learner {
			continue
		}
		if voter.Name != g.opts.Self.Name {
			return fmt.Errorf("connect to %s, the first primary by name", voter.Name)
		}
		return nil
	}
	return errors.New("this node does not know the primaries yet")
}

// PlanPromotion is promotion.MakePlan for a voter that is running.
func (g *Group) PlanPromotion(ctx context.Context, opts promotion.Options) (promotion.Plan, error) {
	g.planning.Lock()
	defer g.planning.Unlock()
	var log consensus.Record
	g.seat.tell(func(core *consensus.Core) { log = core.Unapplied() })
	return promotion.MakePlanFrom(ctx, opts, log)
}
