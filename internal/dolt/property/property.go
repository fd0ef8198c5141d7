// Package property keeps short texts about a database among its refs, so that they are ordered with its branches and
// are in every snapshot, backup and promoted replica. A property's ref points at an empty commit whose message is the
// text. No user sees such a ref: SQL, the change feed and the Dolt remote show only branches and tags.
package property

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Property is the name of a ref that holds a text.
type Property string

// The properties of a database.
const (
	// DefaultBranch is read and written through package defaultbranch.
	DefaultBranch Property = reflog.PropertyPrefix + "default-branch"
	// Origins lists the databases of other clusters that this one follows, directly or through others.
	Origins Property = reflog.PropertyPrefix + "origins"
	// Cursor is a mirror's place in its source's journal.
	Cursor Property = reflog.PropertyPrefix + "cursor"
	// Deleted has the refs that a mirror has deleted lately.
	Deleted Property = reflog.PropertyPrefix + "deleted"
	// Gap describes the last time that a mirror may have missed changes of its source.
	Gap Property = reflog.GapRef
)

// Value is a property at one position. The zero Value is one that is not set.
type Value struct {
	Text  string
	State reflog.State
}

// Read finds the property of a database.
func (p Property) Read(ctx context.Context, view repo.View, database string) (Value, error) {
	state, err := view.Ref(reflog.Ref{Database: database, Name: string(p)})
	if err != nil || !state.Exists() {
		return Value{}, err
	}
	holder, err := commit.Load(ctx, view, state.Target)
	if err != nil {
		return Value{}, fmt.Errorf("read %s of %s: %w", p, database, err)
	}
	return Value{Text: holder.Message, State: state}, nil
}

// Change returns the update that replaces the old value with a text, which it stages. An empty text unsets it.
func (p Property) Change(ctx context.Context, stage chunk.ReadWriter, old Value, text string) (reflog.Update, error) {
	update := reflog.Update{Name: string(p), Expect: old.State, Force: true}
	if text == "" {
		return update, nil
	}
	holder, err := commit.Initial(ctx, stage, 0, commit.Meta{Message: text})
	if err == nil {
		update.Target = holder.Addr
	}
	return update, err
}

// Hold makes a proposal fail if the property no longer has the value.
func (p Property) Hold(proposal *reflog.Proposal, value Value) {
	if !value.State.Exists() {
		proposal.Guards = append(proposal.Guards, reflog.Guard{Name: string(p)})
		return
	}
	unchanged := reflog.Update{Name: string(p), Expect: value.State, Target: value.State.Target}
	proposal.Updates = append(proposal.Updates, unchanged)
}

// CounterPrefix begins the names of the properties that bound a database's AUTO_INCREMENT values.
const CounterPrefix = reflog.PropertyPrefix + "auto-increment"

// CounterKey ends those names, after a slash.
func CounterKey(table string) string { return url.PathEscape(strings.ToLower(table)) }
