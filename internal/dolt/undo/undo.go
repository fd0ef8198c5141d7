// Package undo puts the refs of a database back as they were at an earlier position, in one new entry.
//
// The log has what it needs: a ref's first change after a position says what the ref was until then. So the cost
// follows the changes since, not the number of refs.
package undo

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// maxTries bounds how often an undo gives way to the writers of its refs.
const maxTries = 20

// Request says what to put back, and to when. One of Position and Time is set.
type Request struct {
	// Pattern names one database, and perhaps only some of its refs.
	Pattern  access.Pattern  `json:"pattern"`
	Position reflog.Position `json:"position,omitempty"`
	Time     time.Time       `json:"time,omitzero"`
	// Apply carries the plan out. With Only, it does so only if the plan has that ID.
	Apply bool   `json:"apply,omitempty"`
	Only  string `json:"only,omitempty"`
}

// Plan is what an undo does.
type Plan struct {
	// ID is the same for plans with the same steps.
	ID       string `json:"id"`
	Database string `json:"database"`
	// To is the position whose refs come back.
	To    reflog.Position `json:"to"`
	Steps []Step          `json:"steps"`
	// Objection says why the primary would refuse the plan.
	Objection string `json:"objection,omitempty"`
	// Entry is the position of the entry that carried the plan out, or zero.
	Entry reflog.Position `json:"entry,omitempty"`
}

// Step puts one ref back.
type Step struct {
	Ref string `json:"ref"`
	// Action is restore, move, delete, or replace if another incarnation has taken the name.
	Action string     `json:"action"`
	From   chunk.Addr `json:"from_hash,omitzero"`
	To     chunk.Addr `json:"to_hash,omitzero"`
}

// Run makes a plan on a voter, and carries it out if the request says so.
func Run(ctx context.Context, node repo.Node, author reflog.Author, request Request) (Plan, error) {
	database, _ := request.Pattern.Split()
	if _, err := refname.Select([]string{string(request.Pattern)}); err != nil {
		return Plan{}, err
	} else if strings.Contains(database, "*") {
		return Plan{}, fmt.Errorf("an undo is about one database, so its name cannot be %q", database)
	} else if (request.Position == 0) == request.Time.IsZero() {
		return Plan{}, errors.New("give either a position above 0 or a time to go back to")
	}
	u := &undoing{Request: request, author: author, database: database, spans: map[string]span{}}
	u.ceilings = map[string]chunk.Addr{}
	for range maxTries {
		plan, err := u.try(ctx, node)
		if _, overtaken := errors.AsType[*reflog.ConflictError](err); !overtaken {
			return plan, err
		}
	}
	return Plan{}, errors.New("nothing was undone, as the refs keep changing; stop their writers first")
}

type undoing struct {
	Request
	author   reflog.Author
	database string
	// firstSpelling is the name in the first change that is undone.
	firstSpelling string
	// spans has the selected refs that changed after Position, up to the position read.
	spans map[string]span
	read  reflog.Position
	// ceilings has those of the database's AUTO_INCREMENT values that were deleted meanwhile, as they last were.
	ceilings map[string]chunk.Addr
}

type span struct{ then, now reflog.State }

func (u *undoing) try(ctx context.Context, node repo.Node) (Plan, error) {
	view, err := node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return Plan{}, err
	}
	defer view.Release()
	stage, err := node.NewStage()
	if err != nil {
		return Plan{}, err
	}
	defer stage.Close()
	if err := u.readLog(ctx, view); err != nil {
		return Plan{}, err
	}
	plan, proposal := u.plan()
	if u.Only != "" && u.Only != plan.ID {
		return plan, fmt.Errorf("nothing was undone: the refs have changed since plan %s was made", u.Only)
	}
	if len(plan.Steps) == 0 {
		return plan, u.checkExists(view)
	}
	objection := u.complete(ctx, view, stage, proposal)
	if objection != nil && u.Apply {
		return plan, fmt.Errorf("nothing was undone: %w", objection)
	} else if objection != nil {
		plan.Objection = objection.Error()
	} else if u.Apply {
		if err = u.watch(view, proposal); err == nil {
			plan.Entry, err = node.Submit(ctx, proposal, stage)
		}
	}
	return plan, err
}

// watch makes the proposal meet a conflict if a selected ref that is not in the plan changes first. Otherwise a copy
// of a bad branch could be made before the undo, and outlast it, or a branch that it deletes could become the default.
func (u *undoing) watch(view repo.View, p *reflog.Proposal) error {
	_, refs := u.Pattern.Split()
	for _, pattern := range []string{refname.Branch(refs), refname.Tag(refs), string(property.DefaultBranch)} {
		watch, err := reflog.NewWatch(view, u.database, pattern)
		if err != nil {
			return err
		}
		p.Watches = append(p.Watches, watch)
	}
	return nil
}

// readLog brings spans up to the view's position.
func (u *undoing) readLog(ctx context.Context, view repo.View) (err error) {
	if u.read == 0 && !u.Time.IsZero() {
		if u.Position, err = positionAt(ctx, view, u.Time); err != nil {
			return err
		}
	}
	if head := view.Head().Position; u.Position > head {
		return fmt.Errorf("position %d is in the future: the log ends at %d", u.Position, head)
	}
	_, refs := u.Pattern.Split()
	if err := view.Head().CheckKept(u.Position); err != nil {
		return err
	}
	for event, err := range view.Events(max(u.read, u.Position)) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return fmt.Errorf("an undo can go back as far as min_history keeps the log: %w", err)
		}
		for _, c := range event.Changes {
			if refs == "*" && strings.HasPrefix(c.Ref.Name, property.CounterPrefix) && u.Pattern.Matches(c.Ref) {
				if delete(u.ceilings, c.Ref.Name); c.Kind == reflog.Delete {
					u.ceilings[c.Ref.Name] = c.Old
				}
			}
			// Of the properties, only the default branch is a user's choice. The others must never go back.
			isDefault := c.Ref.Name == string(property.DefaultBranch) && refs == "*"
			if c.Ref.IsProperty() && !isDefault || !u.Pattern.Matches(c.Ref) {
				continue
			}
			if len(u.spans) == 0 {
				u.firstSpelling = c.Ref.Database
			}
			s, seen := u.spans[c.Ref.Name]
			if !seen {
				s.then = c.Before()
			}
			u.spans[c.Ref.Name] = span{s.then, c.After()}
		}
	}
	u.read = view.Head().Position
	// An entry must spell the name as the database does, which may have been created again in another letter case.
	names, err := view.Databases()
	if i := slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, u.database) }); i >= 0 {
		u.database = names[i]
	} else {
		u.database = cmp.Or(u.firstSpelling, u.database)
	}
	return err
}

// positionAt returns the position before the first entry that is later than a time.
func positionAt(ctx context.Context, view repo.View, when time.Time) (reflog.Position, error) {
	if when.After(time.Now()) {
		return 0, fmt.Errorf("%s is in the future, by this primary's clock", when.Format(time.RFC3339))
	}
	if err := repo.NewTimeline().Check(ctx, view, when); errors.Is(err, repo.ErrTimeInDoubt) {
		return 0, fmt.Errorf("cannot go back to %s: %w; name a position instead", when.Format(time.RFC3339), err)
	} else if err != nil {
		return 0, err
	}
	position, covered, err := repo.LogBefore(view, when)
	if err != nil {
		return 0, err
	}
	for event, err := range view.Events(position) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return 0, err
		}
		if event.Time.After(when) {
			covered = covered && !event.Resync // a resync hides when its changes were made
			break
		}
		position, covered = event.Position, true
	}
	if !covered {
		return 0, fmt.Errorf("this node's log does not go back to %s; min_history says how long it is kept",
			when.Format(time.RFC3339))
	}
	return position, nil
}

func (u *undoing) plan() (Plan, *reflog.Proposal) {
	plan := Plan{Database: u.database, To: u.Position, Steps: []Step{}}
	proposal := &reflog.Proposal{Author: u.author, Database: u.database}
	_, _ = rand.Read(proposal.Request[:])
	id := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(u.spans)) {
		s := u.spans[name]
		if s.then.Target == s.now.Target {
			continue
		}
		update := reflog.Update{Name: name, Expect: s.now, Target: s.then.Target, Force: true}
		step := Step{Ref: name, Action: "move", From: s.now.Target, To: s.then.Target}
		switch {
		case !s.now.Exists():
			step.Action = "restore"
		case !s.then.Exists():
			step.Action = "delete"
		case s.now.Incarnation != s.then.Incarnation:
			step.Action, update.Renew = "replace", true
		}
		if name == string(property.DefaultBranch) {
			step = Step{Ref: "the default branch", Action: "move"}
		}
		plan.Steps, proposal.Updates = append(plan.Steps, step), append(proposal.Updates, update)
		id.Write(reflog.LiveRef{Ref: reflog.Ref{Name: name}, State: s.now}.Append(s.then.Target[:]))
	}
	// A database that comes back goes on with its counters, which a promotion finds by their ceilings.
	for _, name := range slices.Sorted(maps.Keys(u.ceilings)) {
		proposal.Updates = append(proposal.Updates, reflog.Update{Name: name, Target: u.ceilings[name]})
	}
	plan.ID = fmt.Sprintf("%.6x", id.Sum(nil))
	return plan, proposal
}

func (u *undoing) checkExists(view repo.View) error {
	names, err := view.Databases()
	same := func(name string) bool { return strings.EqualFold(name, u.database) }
	if err == nil && !slices.ContainsFunc(names, same) {
		return fmt.Errorf("there is no database %q, and at position %d it had no such refs", u.database, u.Position)
	}
	return err
}

// complete makes sure that the proposal leaves a default branch, and tries it as the primary will.
func (u *undoing) complete(ctx context.Context, view repo.View, stage repo.Stage, p *reflog.Proposal) error {
	if err := checkPresent(view, p); err != nil {
		return err
	}
	current, err := defaultbranch.Find(ctx, view, p.Database)
	if err != nil {
		return err
	}
	if !current.Exists() {
		p.Scope = reflog.AnyDatabase
	}
	if _, refs := u.Pattern.Split(); refs != "*" {
		err = defaultbranch.Keep(ctx, view, stage, p)
	} else {
		err = u.checkBranchStays(view)
	}
	if err != nil {
		return err
	}
	var policies access.Policies
	if _, err := policies.CheckAhead(view, p); err != nil {
		return err
	}
	policy, err := policies.At(view)
	if err == nil {
		_, err = policy.Next(view.Head(), view, p, time.Now())
	}
	return err
}

// checkPresent refuses to go back to a commit that the log names and the primaries do not have.
func checkPresent(view repo.View, p *reflog.Proposal) error {
	for _, update := range p.Updates {
		if update.Target.IsZero() {
			continue
		}
		if present, err := view.Has(update.Target); err != nil {
			return err
		} else if !present {
			return fmt.Errorf("%s was then at commit %s, which a promotion has lost; choose another position, or a "+
				"pattern without that ref", update.Name, update.Target)
		}
	}
	return nil
}

// checkBranchStays refuses to go back to before the database was created.
func (u *undoing) checkBranchStays(view repo.View) error {
	for name, s := range u.spans {
		if strings.HasPrefix(name, refname.BranchPrefix) && s.then.Exists() {
			return nil
		}
	}
	for live, err := range view.Refs(u.database, refname.BranchPrefix) {
		if _, changed := u.spans[live.Name]; !changed || err != nil {
			return err
		}
	}
	return fmt.Errorf("%s had no branch at position %d; DROP DATABASE removes a database", u.database, u.Position)
}
