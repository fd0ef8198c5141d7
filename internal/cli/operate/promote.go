package operate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/primary/promotion"
)

// Candidate is a node that may be promoted.
type Candidate interface {
	// Describe says what the node has, once it has fetched what it lacks from the request's sources.
	Describe(ctx context.Context, request httpapi.PromoteRequest) (Description, error)
	// Promote returns the number of the new epoch.
	Promote(ctx context.Context, request httpapi.PromoteRequest) (epoch uint64, err error)
}

// Description is what a Candidate says of itself.
type Description struct {
	Name string
	// Leader names a leader that it still reaches.
	Leader string
	node.Promotion
}

// Promotion says what promoting a node keeps and loses.
type Promotion struct {
	Name string `json:"name"`
	// Epoch is the number of the new epoch. Until Done it is the lowest that this can be.
	Epoch uint64 `json:"epoch"`
	// Position is the last that is kept, counting what only a voter's Raft log has so far.
	Position reflog.Position `json:"position"`
	// InDoubt counts the further writes of that log, which no node knows to be committed. They are kept at new positions.
	InDoubt uint64 `json:"in_doubt,omitempty"`
	// MayBeRefused says that the lost primaries may have told the client of such a write that it failed.
	MayBeRefused bool `json:"may_be_refused,omitempty"`
	// LostIfAside names the changes of those writes that have no commit to set aside.
	LostIfAside []string `json:"lost_if_aside,omitempty"`
	// Choice is what happens to those writes. If it is empty they are kept.
	Choice promotion.InDoubt `json:"in_doubt_choice,omitempty"`
	// Lost counts the entries that a survivor has, and that are not kept. Nodes that did not answer may have more.
	Lost uint64 `json:"lost"`
	// Ahead names the survivors that have entries which are not kept. They stop, until they are wiped.
	Ahead   []string `json:"ahead"`
	Dropped []string `json:"dropped"`
	// LostRefs are moved back or deleted, because no node that answered could give their commits.
	LostRefs []promotion.LostRef `json:"lost_refs"`
	// LacksHistory, LogObstacle, Omitted and OmittedFor are those of promotion.Plan.
	LacksHistory bool   `json:"lacks_history,omitempty"`
	LogObstacle  string `json:"log_obstacle,omitempty"`
	Omitted      int    `json:"omitted,omitempty"`
	OmittedFor   string `json:"omitted_for,omitempty"`
	// Damage says why writes may be missing from the node's Raft log, or from its store.
	Damage string `json:"damage,omitempty"`
	// SetAside is the path of the data that the node had before it found damage.
	SetAside string `json:"set_aside,omitempty"`
	// Unnamed lists the followers that were not asked, since neither the directory nor an address led to them.
	Unnamed []string `json:"unnamed,omitempty"`
	// MayMissJoined says that a replica which joined with a token may be unknown to all that were asked. It may have more,
	// or serve without proof where `wait` does not count it. Data that shows no token may be older than the first one.
	MayMissJoined bool `json:"may_miss_joined,omitempty"`
	// ShutsOutAll says that the data is a backup which cannot know who was forgotten. So every earlier token ends, and every
	// name is forgotten but for Admitted and the primaries in the node's file.
	ShutsOutAll bool     `json:"shuts_out_all,omitempty"`
	Admitted    []string `json:"admitted,omitempty"`
	// Leader names a leader that still works.
	Leader    string     `json:"leader,omitempty"`
	Survivors []Survivor `json:"survivors"`
	Done      bool       `json:"done"`

	// hasOthers says that the node knows of other nodes, which may have more.
	hasOthers bool
	// mayBeOldBackup is that of promotion.Plan. An operator who takes the node for a survivor does not expect ShutsOutAll.
	mayBeOldBackup bool
	isRestore      bool
	// shortLog is that of promotion.Plan.
	shortLog reflog.Position
	// flaw is that of the node's own data.
	flaw    error
	self    Survivor
	request httpapi.PromoteRequest
}

// PlanPromotion changes nothing that any node shows.
func PlanPromotion(ctx context.Context, candidate Candidate, survivors []Survivor) (Promotion, error) {
	request := requestAmong(survivors)
	self, err := candidate.Describe(ctx, request)
	if err != nil {
		return Promotion{}, err
	}
	plan := Promotion{
		Name: self.Name, Position: self.Confirmed.Position, InDoubt: uint64(self.Head.Position - self.Confirmed.Position),
		Leader: self.Leader, Ahead: []string{}, Dropped: self.Dropped, LostIfAside: self.LostIfAside,
		LostRefs: append([]promotion.LostRef{}, self.Lost...), Damage: self.Damage, SetAside: self.SetAside,
		ShutsOutAll: self.ShutsOutAll, hasOthers: self.Others, flaw: self.Flaw(self.Name), request: request,
		mayBeOldBackup: self.MayBeOldBackup, isRestore: self.Restored, shortLog: self.ShortLog,
		LacksHistory: self.LacksHistory, LogObstacle: self.LogObstacle, Omitted: self.Omitted, OmittedFor: self.OmittedFor,
	}
	plan.self.Name, plan.self.running = self.Name, self.Running
	plan.self.learn(self.Promotion.Plan)
	plan.Survivors = slices.DeleteFunc(slices.Clone(survivors), func(s Survivor) bool { return s.Name == self.Name })
	plan.Survivors = withOverlooked(plan.Survivors, plan.self)
	all := append(slices.Clone(plan.Survivors), plan.self)
	plan.Unnamed, plan.MayMissJoined = unnamed(all), !coverEveryMajority(all)
	// A later leader that refused anything has entries in one of those logs, and that voter is then ahead.
	plan.MayBeRefused = self.MayBeRefused && !coverEveryMajority(all)
	var above uint64
	for _, s := range all {
		above, plan.Leader = max(above, s.Epoch, uint64(s.Position)), cmp.Or(plan.Leader, s.Leader)
	}
	for i := range plan.Survivors {
		plan.Survivors[i].dropRefuted(ctx, all)
	}
	slices.SortStableFunc(plan.Survivors, func(a, b Survivor) int { return b.compare(a) })
	for _, s := range plan.Survivors {
		if s.compare(plan.self) > 0 || s.supersedes(plan.self) || slices.Contains(self.Foreign, s.head) {
			plan.Ahead = append(plan.Ahead, s.Name)
			plan.Lost = max(plan.Lost, s.entriesBeyond(plan.self), 1)
		}
	}
	// A running voter may know of a commit that its disk does not record.
	plan.request.Shown = append(plan.request.Shown, self.Confirmed)
	plan.Epoch, plan.request.AboveEpoch = above+1, &above
	return plan, nil
}

// Succeed makes the new epoch later than one that no survivor may know of.
func (p *Promotion) Succeed(epoch uint64) {
	if epoch >= p.Epoch {
		p.Epoch, p.request.AboveEpoch = epoch+1, &epoch
	}
}

// Choose says what happens to the writes in doubt.
func (p *Promotion) Choose(choice promotion.InDoubt) error {
	p.Choice, p.request.InDoubt = choice, choice
	return choice.Check()
}

// Admit spares nodes if the plan ShutsOutAll. A pattern stands for the survivors that it matches.
func (p *Promotion) Admit(namesOrPatterns []string) error {
	for _, wanted := range namesOrPatterns {
		matched := []string{wanted}
		if strings.ContainsAny(wanted, "*?[") {
			matched = nil
			for _, s := range p.Survivors {
				if matches, _ := path.Match(wanted, s.Name); matches && s.role != "" {
					matched = append(matched, s.Name)
				}
			}
		}
		if matched == nil {
			return fmt.Errorf("--admit: no node in --dir or among the survivors matches %q", wanted)
		}
		if p.ShutsOutAll {
			p.Admitted = append(p.Admitted, matched...)
		}
	}
	p.request.Admit = p.Admitted
	return nil
}

// CarryOut promotes the candidate of which the plan was made.
func (p *Promotion) CarryOut(ctx context.Context, candidate Candidate) error {
	epoch, err := candidate.Promote(ctx, p.request)
	if err == nil {
		p.Epoch, p.Done = epoch, true
	}
	return err
}

// requestAmong says what the survivors have.
func requestAmong(survivors []Survivor) httpapi.PromoteRequest {
	// A node takes a request of 64 kB. A follower that is left out counts again when it joins.
	const maxShown, bytesForRoles, bytesBesideAName = 64, 32 << 10, len(`"":"replica",`)
	room := bytesForRoles
	request := httpapi.PromoteRequest{Roles: map[string]status.Role{}}
	byHolding := func(a, b Survivor) int { return cmp.Compare(b.Whole, a.Whole) }
	survivors = slices.SortedStableFunc(slices.Values(survivors), byHolding)
	request.Sources, request.OnRelays = sourcesAmong(survivors), historyAmong(survivors)
	for _, s := range survivors {
		request.Upstreams, request.Floor = append(request.Upstreams, s.upstreams...), max(request.Floor, s.floor)
		if s.head.Position > 0 && !slices.Contains(request.Shown, s.head) {
			request.Shown = append(request.Shown, s.head)
		}
		// A follower that is down counts too, as it did before: it holds the log, and `wait` waits for it.
		if s.role == status.Primary || s.role != "" && room > 0 {
			request.Roles[s.Name], room = s.role, room-len(s.Name)-bytesBesideAName
			if s.unbounded && status.Transient(s.Name) { // no other follower leaves by its silence
				request.Unbounded, room = append(request.Unbounded, s.Name), room-len(s.Name)-len(`"",`)
			}
		}
	}
	// An entry vouches for all before it.
	slices.SortStableFunc(request.Shown, func(a, b reflog.Mark) int { return cmp.Compare(b.Position, a.Position) })
	request.Shown = request.Shown[:min(len(request.Shown), maxShown)]
	return request
}

func historyAmong(survivors []Survivor) (kept promotion.Stretch) {
	for _, s := range survivors {
		if s.role != status.Relay || s.Lacking || s.Position == 0 {
			continue
		}
		oldest := s.oldest
		if s.isArchive { // its log begins far below the floor, which it does not know after a restart
			oldest = max(oldest, cmp.Or(s.floor, s.Position))
		}
		if kept.Last == 0 || oldest < kept.After {
			kept.After = oldest
		}
		kept.Last = max(kept.Last, s.Whole, 1)
	}
	return kept
}

// sourcesAmong keeps the survivors' order within each kind. A node that keeps little is soon whole, so those that keep
// all have half of the places to themselves, and those that keep nothing come last.
func sourcesAmong(survivors []Survivor) []string {
	const maxSources = 64
	var all, some, nothing []string
	for _, s := range survivors {
		switch {
		case s.peer == "", s.Position == 0 && s.Whole == 0: // an empty node may fail to say that it has nothing
		case !s.Lacking:
			all = append(all, s.peer)
		case s.keeps.Partial && len(s.keeps.Patterns) == 0:
			nothing = append(nothing, s.peer)
		default:
			some = append(some, s.peer)
		}
	}
	sources := slices.Concat(all[:min(len(all), max(maxSources/2, maxSources-len(some)))], some, nothing)
	return sources[:min(len(sources), maxSources)]
}

// entriesBeyond is at least how many entries s has that a node which is behind it lacks.
func (s Survivor) entriesBeyond(behind Survivor) uint64 {
	after := behind.Position
	if start := reflog.Position(s.Epoch); after < start && start <= s.Position { // a hole lies between the two
		after = start - 1
	}
	return uint64(s.Position - min(s.Position, after))
}

// Unasked returns the first of the survivors that could not be asked.
func (p Promotion) Unasked() (Survivor, bool) {
	for _, s := range p.Survivors {
		if s.Unasked {
			return s, true
		}
	}
	return Survivor{}, false
}

// Objection says why the plan may lose more data than another would. It is nil if there is no such reason.
func (p Promotion) Objection() error {
	switch {
	case p.Leader != "":
		return fmt.Errorf("the primary group still works, led by %s; stop it first, or use --force", p.Leader)
	case len(p.Ahead) > 0:
		return p.objectToAhead()
	case p.flaw != nil:
		return fmt.Errorf("%w; promote another node, or use --force", p.flaw)
	case len(p.Survivors) == 0 && p.hasOthers:
		return errors.New("no other node was asked, and one may have more; name the others with --dir or --survivor, " +
			"or use --force")
	}
	for _, lost := range p.LostRefs {
		for _, s := range p.Survivors {
			switch {
			case s.Whole < lost.Since || !s.keeps.Has(reflog.Ref{Database: lost.Database, Name: lost.Ref}):
			case s.Lacking:
				return fmt.Errorf("%s may have the commit of %s/%s, but could not give it; "+
					"open its peer_port, or use --force", s.Name, lost.Database, lost.Ref)
			default:
				return fmt.Errorf("%s has the commit of %s/%s, but could not give it; "+
					"open its peer_port, or promote it instead, or use --force", s.Name, lost.Database, lost.Ref)
			}
		}
	}
	if p.LogObstacle != "" {
		return fmt.Errorf("%s has yet to copy the log before position %d, which no relay in touch has in full (%s); "+
			"run this again to go on, or promote another node, or use --force", p.Name, p.shortLog, p.LogObstacle)
	}
	if p.Omitted > 0 {
		return fmt.Errorf("%s could not copy %d commits that another node may have (%s); correct that and run this again, "+
			"or promote another node, or use --force to give them up", p.Name, p.Omitted, p.OmittedFor)
	}
	for _, s := range p.Survivors {
		if p.LacksHistory && s.role == status.Primary && s.Whole > 0 { // a former voter is emptied, and never asked for it
			return fmt.Errorf("%s lacks some of the history, which %s may have; promote that or a relay that has it, or use --force",
				p.Name, s.Name)
		}
		if s.role == status.Relay && s.Position < p.shortLog && (s.Position > 0 || s.Error != "") {
			return fmt.Errorf("%s has not filled in its log before position %d, so %s may be resynced and lose the history; "+
				"start a node that has that log, or promote another, or use --force", p.Name, p.shortLog, s.Name)
		}
	}
	if s, found := p.Unasked(); found && s.refused {
		return fmt.Errorf("%s does not take this account, and so could not be asked what it has (%s); give one that it "+
			"takes with --survivor-user and --survivor-password", s.Name, s.Error)
	} else if found {
		return fmt.Errorf("%s may be running, and could not be asked what it has (%s); correct that, or use --force",
			s.Name, s.Error)
	}
	if len(p.Unnamed) > 0 {
		return fmt.Errorf("%s was not asked, and may have more; name each such follower with --survivor, "+
			"or use --force if it is dead", p.Unnamed[0])
	}
	if p.MayBeRefused && p.Choice == "" {
		return errors.New("the lost primaries may have confirmed the writes in doubt, or refused them; land them with " +
			"--in-doubt keep, or put them on branches of their own with --in-doubt aside")
	}
	if p.mayBeOldBackup && len(p.Admitted) == 0 {
		return fmt.Errorf("the data of %s is from an earlier release, and may not know who was forgotten; name the relays "+
			"and replicas that may join with --admit, and all others are shut out", p.Name)
	}
	if p.MayMissJoined && p.isRestore {
		return errors.New("a backup cannot know which replicas joined with a token after it was made. One may go on serving " +
			"without proof, and `wait` would not count it; stop each or name it with --survivor, and add --all-named. " +
			"If there is none, or you only try the backup out, just add --all-named")
	} else if p.MayMissJoined {
		return errors.New("fewer than half of the old primaries could vouch for the log, so a replica that joined with a " +
			"token may have more, unknown to the nodes that were asked; name each with --survivor, and add --all-named. " +
			"If there is none, just add --all-named")
	}
	return nil
}

func (p Promotion) objectToAhead() error {
	for _, s := range p.Survivors {
		if !s.Lacking && s.compare(p.self) > 0 {
			return fmt.Errorf("%s has more of the log; promote it instead, or use --force", s.Name)
		}
	}
	for _, s := range p.Survivors {
		switch {
		case s.supersedes(p.self):
			return fmt.Errorf("%s has the log of a later leader than %s has, though it is no longer; "+
				"promote it instead, or use --force", s.Name, p.Name)
		case !s.Lacking && slices.Contains(p.Ahead, s.Name):
			return fmt.Errorf("%s shows confirmed entries that %s lacks, though its log is no longer; "+
				"promote it instead, or use --force", s.Name, p.Name)
		}
	}
	return fmt.Errorf("%s has more of the log, but keeps only some refs, and cannot be promoted; "+
		"bring back a node that has it, or use --force to give it up", p.Ahead[0])
}
