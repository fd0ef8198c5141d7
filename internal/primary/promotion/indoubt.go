package promotion

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/store"
)

// InDoubt says what a promotion does with the writes of its Raft log that no node knows to be committed. The log looks the
// same whether the lost voters confirmed those, or went on under another leader and refused them.
type InDoubt string

// The choices. The zero value keeps the writes.
const (
	// KeepInDoubt lands them as they were meant.
	KeepInDoubt InDoubt = "keep"
	// SetInDoubtAside puts their commits under recovered/EPOCH/NAME, and changes no other ref.
	SetInDoubtAside InDoubt = "aside"
)

// Check refuses any other choice.
func (choice InDoubt) Check() error {
	if choice != "" && choice != KeepInDoubt && choice != SetInDoubtAside {
		return fmt.Errorf("the choice for writes in doubt is %q or %q, not %q", KeepInDoubt, SetInDoubtAside, choice)
	}
	return nil
}

// partInDoubt is the part that is not known to be committed, as a tail that can be replayed.
func partInDoubt(t machine.Tail) machine.Tail {
	return machine.Tail{Commit: math.MaxUint64, Entries: slices.DeleteFunc(slices.Clone(t.Entries),
		func(e consensus.Committed) bool { return e.Index <= t.Commit })}
}

// hasWriteFromOutside reports whether a write came through another node than one voter. Only there can its client have
// been told that it failed: this voter's own clients have had no outcome.
// A write of an earlier release names no voter.
func hasWriteFromOutside(t machine.Tail, voter string) bool {
	return slices.ContainsFunc(t.Entries, func(e consensus.Committed) bool {
		if !command.IsWrite(e.Data) {
			return false
		}
		w, err := command.DecodeWrite(e.Data)
		return err != nil || w.Fencing.Ticket.Voter != voter || w.Fencing.Origin != reflog.Ticket{}
	})
}

// replayAside is Machine.Replay with each write turned into one that SetInDoubtAside allows.
// It leaves out one that the confirmed rights deny, unless a change of those is in doubt before it.
func replayAside(ctx context.Context, m *machine.Machine, t machine.Tail) error {
	rightsInDoubt := false
	for _, e := range t.Entries {
		var diverted machine.Prepared
		if command.IsWrite(e.Data) {
			w, err := command.DecodeWrite(e.Data)
			if err != nil {
				return err
			}
			if w.Edit != nil || !rightsInDoubt && isDenied(m, w) {
				continue
			}
			rightsInDoubt = rightsInDoubt || w.Database == reflog.ClusterDatabase
			if w.Proposal, err = divert(m.Store(), w.Proposal, e.Index); err != nil {
				return err
			}
			if len(w.Updates) == 0 {
				continue
			}
			w.Chained = true // so that it is unpacked when it is applied
			diverted.Write = w
		}
		if _, err := m.Apply(ctx, e, diverted); err != nil {
			return err
		}
	}
	return nil
}

func isDenied(m *machine.Machine, w *command.Write) bool {
	view := m.Store().View()
	defer view.Release()
	_, err := m.Next(view, w)
	return errors.Is(err, access.ErrDenied)
}

// canGoAside reports whether an update gives a commit to a branch or a tag.
func canGoAside(u reflog.Update) bool {
	return !u.Target.IsZero() && !(reflog.Ref{Name: u.Name}).IsProperty() && strings.Count(u.Name, "/") >= 2
}

// onlyChecks reports whether an update leaves its ref as it expects to find it.
func onlyChecks(u reflog.Update) bool { return u.Target == u.Expect.Target && !u.Renew }

// lostIfAside describes what replayAside drops of a write.
func lostIfAside(data []byte) (lost []string, _ error) {
	const mostNamed = 100 // one write may delete millions of refs
	w, err := command.DecodeWrite(data)
	if err != nil {
		return nil, err
	}
	if w.Edit != nil {
		var edit decision.Edit
		err := cbor.Unmarshal(w.Edit, &edit)
		return edit.Describe(), err
	}
	if w.Scope == reflog.DropDatabase {
		return []string{"the drop of the database " + w.Database}, nil
	}
	if w.Database == reflog.ClusterDatabase {
		return access.Describe(w.Updates), nil
	}
	for _, u := range w.Updates {
		switch ref := (reflog.Ref{Database: w.Database, Name: u.Name}); {
		case canGoAside(u), onlyChecks(u):
		case u.Target.IsZero():
			lost = append(lost, "the delete of "+ref.String())
		default:
			lost = append(lost, "a change of "+ref.String())
		}
	}
	if more := len(lost) - mostNamed; more > 0 {
		lost = append(lost[:mostNamed], fmt.Sprintf("%d more such changes in %s", more, w.Database))
	}
	return lost, nil
}

// divert makes the proposal that sets another's branches and tags aside. Writes that build on each other share a ref.
// One that does not gets its Raft index after the name, so that none replaces another.
func divert(st *store.Store, p *reflog.Proposal, index uint64) (*reflog.Proposal, error) {
	view := st.View()
	defer view.Release()
	epoch := view.Head().Epoch.Number
	aside := &reflog.Proposal{
		Request: p.Request, Database: p.Database, Scope: reflog.AnyDatabase, Mirror: p.Mirror, Fencing: p.Fencing,
		Author: reflog.Author{Name: p.Author.Name}, // with no account, whose grants need not cover the new name
	}
	for _, u := range p.Updates {
		if !canGoAside(u) || onlyChecks(u) {
			continue
		}
		ref := reflog.Ref{Database: p.Database, Name: recovered(u.Name, epoch, "")}
		state, err := view.Ref(ref)
		if err != nil {
			return nil, err
		}
		if state.Exists() && (state.Target != u.Expect.Target || u.Force || u.Renew) {
			ref.Name, state = fmt.Sprint(ref.Name, "-", index), reflog.State{}
		}
		aside.Updates = append(aside.Updates, reflog.Update{Name: ref.Name, Expect: state, Target: u.Target})
	}
	// A name that has become too long, or the twin of another, must not cost the commit.
	if _, err := reflog.Next(view.Head(), view, aside, time.Time{}); machine.IsRefusal(err) {
		for i, u := range aside.Updates {
			aside.Updates[i] = reflog.Update{Name: recovered(u.Name, epoch, fmt.Sprint(index, "-", i)), Target: u.Target}
		}
	}
	return aside, nil
}

// recovered names a ref of the same kind under recovered/EPOCH. It keeps its own name unless another is given.
func recovered(ref string, epoch uint64, other string) string {
	parts := strings.SplitN(ref, "/", 3) // "refs", the kind, the name
	return fmt.Sprintf("%s/%s/recovered/%d/%s", parts[0], parts[1], epoch, cmp.Or(other, parts[2]))
}
