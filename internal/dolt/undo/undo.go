// Package undo puts the refs of a database back as they were at an earlier position, in one new entry.
//
// The log has what it needs: a ref's first change after a position says what the ref was until then. So the cost
// follows the changes since, not the number of refs.
package undo

import (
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

// errCollected is for garbage that the voter still had when the rest was fetched from the archive, and has collected since.
var errCollected = errors.New("a part of the old data was collected meanwhile")

// Request says what to put back, and to when. One of Position and Time is set.
type Request struct {
	// Pattern names one database, and perhaps only some of its refs.
	Pattern  access.Pattern  `json:"pattern"`
	Position reflog.Position `json:"position,omitempty"`
	Time     time.Time       `json:"time,omitzero"`
	// By, if set, is the one user whose changes are undone.
	By string `json:"by,omitempty"`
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
	// Left lists what an undo of one user's changes does not take back.
	Left []Left `json:"left,omitempty"`
	// Objection says why the primary would refuse the plan.
	Objection string `json:"objection,omitempty"`
	// Entry is the position of the entry that carried the plan out, or zero.
	Entry reflog.Position `json:"entry,omitempty"`
	// lacks has the updates that the plan cannot make, since the voter does not have their commits.
	lacks lostCommits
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
	return RunWith(ctx, node, nil, author, request)
}

// RunWith is Run that takes what the voter has pruned from an archive, unless that is nil.
func RunWith(ctx context.Context, node repo.Node, archive Archive, author reflog.Author, request Request) (Plan, error) {
	database, refs := request.Pattern.Split()
	if _, err := refname.Select([]string{string(request.Pattern)}); err != nil {
		return Plan{}, err
	} else if strings.Contains(database, "*") {
		return Plan{}, fmt.Errorf("an undo is about one database, so its name cannot be %q", database)
	} else if (request.Position == 0) == request.Time.IsZero() {
		return Plan{}, errors.New("give either a position above 0 or a time to go back to")
	}
	stage, err := node.NewStage()
	if err != nil {
		return Plan{}, err
	}
	u := &undoing{
		Request: request, node: node, archive: archive, stage: stage, author: author, database: database,
		whole: refs == "*", spans: map[string]span{}, counters: map[string]endedCounter{},
	}
	defer func() { u.stage.Close() }()
	for range maxTries {
		plan, err := u.try(ctx)
		if errors.Is(err, errCollected) { // a fill would stop at the chunks that the stage has, above the holes
			if stage, err = node.NewStage(); err != nil {
				return Plan{}, err
			}
			u.stage.Close()
			u.stage = stage
		} else if _, overtaken := errors.AsType[*reflog.ConflictError](err); !overtaken {
			return plan, err
		}
	}
	return Plan{}, errors.New("nothing was undone, as the refs keep changing; stop their writers first")
}

type undoing struct {
	Request
	node    repo.Node
	archive Archive
	// stage outlasts a try that was overtaken, so that nothing is fetched from the archive twice.
	stage    repo.Stage
	author   reflog.Author
	database string
	// whole says that the pattern selects all refs of the database.
	whole bool
	// firstSpelling is the name in the first change that is undone.
	firstSpelling string
	// spans has the selected refs that changed after Position, up to the position read.
	spans  map[string]span
	read   reflog.Position
	spread spread
	drops  drops
	// counters has, by table, the deletes that ended the AUTO_INCREMENT counters which are gone.
	counters map[string]endedCounter
}

func (u *undoing) try(ctx context.Context) (Plan, error) {
	view, err := u.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return Plan{}, err
	}
	defer view.Release()
	if u.archive != nil {
		view = extend(ctx, view, u.archive)
	}
	if err := u.readLog(ctx, view); err != nil {
		return Plan{}, err
	}
	release, err := u.reserve()
	if err != nil {
		return Plan{}, err
	}
	defer release()
	spans := maps.Clone(u.spans)
	maps.DeleteFunc(spans, func(_ string, s span) bool { return s.then.Target == s.now.Target })
	var left []Left
	if u.By != "" {
		if left, err = u.leaveOut(ctx, view, spans); err != nil {
			return Plan{}, err
		}
	}
	plan, proposal := u.plan(spans)
	plan.Left = left
	if u.Only != "" && u.Only != plan.ID {
		return plan, fmt.Errorf("nothing was undone: the refs have changed since plan %s was made", u.Only)
	}
	if len(plan.Steps) == 0 {
		return plan, u.checkExists(view)
	}
	if err := u.restoreCounters(ctx, view, spans, proposal); err != nil {
		return Plan{}, err
	}
	objection := u.complete(ctx, view, proposal)
	if objection != nil {
		plan.lacks, _ = errors.AsType[lostCommits](objection)
		return plan.refused(objection, u.Apply)
	} else if u.Apply {
		err = u.carryOut(ctx, view, &plan, proposal)
	}
	return plan, err
}

// refused fails only if the plan was to be carried out.
func (p Plan) refused(objection error, apply bool) (Plan, error) {
	if apply {
		return p, fmt.Errorf("nothing was undone: %w", objection)
	}
	p.Objection = objection.Error()
	return p, nil
}

func (u *undoing) carryOut(ctx context.Context, view repo.View, plan *Plan, p *reflog.Proposal) (err error) {
	if u.archive != nil { // the chunks then travel like those of any other write
		if err := u.stage.Fill(ctx, p.Targets(), u.archive.Supplier()); err != nil {
			return fmt.Errorf("nothing was undone, as %w: %w", ErrArchive, err)
		}
	}
	if u.By == "" {
		if err := u.watch(view, p); err != nil {
			return err
		}
	}
	if plan.Entry, err = u.node.Submit(ctx, p, u.stage); u.archive != nil && chunk.IsMissing(err) {
		return errCollected
	} else if err != nil || u.By == "" {
		return err
	}
	late, err := u.lateChanges(ctx, plan.Entry)
	if err != nil {
		late = []Left{{"any ref", fmt.Sprintf("%s may have changed it during the undo: %v", u.By, err)}}
	}
	plan.Left = append(plan.Left, late...)
	return nil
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

func (u *undoing) plan(spans map[string]span) (Plan, *reflog.Proposal) {
	plan := Plan{Database: u.database, To: u.Position, Steps: []Step{}}
	proposal := &reflog.Proposal{Author: u.author, Database: u.database}
	_, _ = rand.Read(proposal.Request[:])
	id := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(spans)) {
		s := spans[name]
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
			step = Step{Ref: displayName(name), Action: "move"}
		}
		plan.Steps, proposal.Updates = append(plan.Steps, step), append(proposal.Updates, update)
		id.Write(reflog.LiveRef{Ref: reflog.Ref{Name: name}, State: s.now}.Append(s.then.Target[:]))
	}
	plan.ID = fmt.Sprintf("%.6x", id.Sum(nil))
	return plan, proposal
}

func displayName(ref string) string {
	if ref == string(property.DefaultBranch) {
		return "the default branch"
	}
	return ref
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
func (u *undoing) complete(ctx context.Context, view repo.View, p *reflog.Proposal) error {
	if u.archive == nil {
		if err := checkPresent(view, p); err != nil {
			return err
		}
	}
	current, err := defaultbranch.Find(ctx, view, p.Database)
	if err != nil {
		return err
	}
	if !current.Exists() {
		p.Scope = reflog.AnyDatabase
	}
	choosesDefault := func(update reflog.Update) bool { return update.Name == string(property.DefaultBranch) }
	if u.whole && (u.By == "" || !current.Exists() || slices.ContainsFunc(p.Updates, choosesDefault)) {
		err = u.checkBranchStays(view, p)
	} else {
		err = defaultbranch.Keep(ctx, view, u.stage, p)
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
	var lost lostCommits
	for _, update := range p.Updates {
		if update.Target.IsZero() {
			continue
		}
		if present, err := view.Has(update.Target); err != nil {
			return err
		} else if !present {
			lost = append(lost, update)
		}
	}
	if lost != nil {
		return lost
	}
	return nil
}

// lostCommits is an error that names the first.
type lostCommits []reflog.Update

func (l lostCommits) Error() string {
	return fmt.Sprintf("%s was then at commit %s, which a promotion has lost; choose another position, or a "+
		"pattern without that ref", l[0].Name, l[0].Target)
}

// checkBranchStays refuses to go back to before the database was created.
func (u *undoing) checkBranchStays(view repo.View, p *reflog.Proposal) error {
	deleted := map[string]bool{}
	for _, update := range p.Updates {
		if strings.HasPrefix(update.Name, refname.BranchPrefix) && !update.Target.IsZero() {
			return nil
		}
		deleted[update.Name] = true
	}
	for live, err := range view.Refs(u.database, refname.BranchPrefix) {
		if !deleted[live.Name] || err != nil {
			return err
		}
	}
	return fmt.Errorf("%s had no branch at position %d; DROP DATABASE removes a database", u.database, u.Position)
}
