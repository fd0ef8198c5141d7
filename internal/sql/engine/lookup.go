package engine

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/engine/systable"
	"github.com/relaychain/relaychain/internal/sql/fastpath"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// lookups is a session as package fastpath sees it, with what it keeps from one such statement to the next.
type lookups struct {
	s       *Session
	scanner fastpath.Scanner
	// context serves them all. It has no query, and the time of the first: none of them uses either.
	context *sql.Context
	// base is what it was made from. Both are nil after a lookup that was overseen.
	base  *lookupContext
	asker turns.Asker
	// wasted is how long one was overseen before it was declined. The planner has that much less of the user's timeout, until Rest.
	wasted time.Duration
	// send takes the batches of the one that runs.
	send func(*sqltypes.Result) error
}

// Lookup answers the first statement of text as Run would, if package fastpath can. Otherwise it returns
// fastpath.ErrDeclined, and keeps any view that it opened for Run; Rest must follow.
func (s *Session) Lookup(
	ctx context.Context, text string, multi bool, params Params, send func(*sqltypes.Result) error,
) (last *fastpath.Reply, rest string, err error) {
	defer s.lookups.scanner.Forget()
	client := memory.ClientOf(ctx)
	statement, matched := s.lookups.match(text, multi, params)
	if !matched || !client.Borrow(statement.Bytes()) {
		return nil, "", fastpath.ErrDeclined
	}
	defer client.Repay()
	text, rest = statement.Text()
	s.lookups.asker.Admit(ctx, s.client.User, statement.Shape())
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.enter(Statement{Text: text}, toRun); err != nil {
		return nil, "", err
	}
	s.lookups.begin(ctx, send)
	defer func() { s.lookups.end(err) }()
	s.current.params = params
	err = s.settle(s.lookups.context, func(ctx *sql.Context) (err error) {
		err = fastpath.ErrDeclined
		if !(admission{s}).isUnderGlobalLock() && (admission{s}).checkPosition(ctx) == nil {
			last, err = statement.Run(ctx, &s.lookups, s.lookups.sendBatch)
		}
		if errors.Is(err, fastpath.ErrDeclined) { // the planner must not begin again what has been ended
			return cmp.Or(ctx.Err(), err)
		}
		return err
	})
	return last, rest, err
}

func (l *lookups) begin(ctx context.Context, send func(*sqltypes.Result) error) {
	if l.base == nil || l.base.parent != ctx {
		l.base = &lookupContext{parent: ctx, s: l.s}
		l.context = l.s.Context(l.base).WithQuery("")
		l.s.activity.lookup.Store(l.base)
	}
	l.base.begin(l.s.terms())
	l.send = send
}

func (l *lookups) end(err error) {
	if l.send, l.s.current.params = nil, nil; !l.base.end() {
		if errors.Is(err, fastpath.ErrDeclined) {
			l.wasted = time.Since(l.base.since)
		}
		l.base, l.context = nil, nil
		l.s.activity.lookup.Store(nil)
	}
}

// sendBatch may wait for the client, without a look at the context.
func (l *lookups) sendBatch(batch *sqltypes.Result) error {
	if err := turns.Step(l.base.oversee()); err != nil {
		return err
	}
	l.s.witness.tellWatches()
	return l.send(batch)
}

func (l *lookups) match(text string, multi bool, params Params) (fastpath.Statement, bool) {
	statement, matched := l.s.engine.shapes.Match(&l.scanner, text, params)
	if !matched || !l.s.settings.ordinary || l.s.locks != nil {
		return statement, false
	}
	_, rest := statement.Text()
	return statement, multi || rest == ""
}

// Rest releases what a declined Lookup left, if no statement has taken it over, and what the last statement did.
func (s *Session) Rest() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tx != nil && !s.spansStatements() {
		s.endTransaction()
	} else if s.tx != nil {
		s.keepTransaction()
	}
	s.lookups.wasted = 0
	s.current = statementState{rights: s.current.rights, outputs: s.current.outputs}
}

func (l *lookups) SetMinPosition(position int64) {
	l.s.settings.minPosition = reflog.Position(position)
}

func (l *lookups) LastWrite() int64 { return int64(l.s.lastWrite) }

func (l *lookups) Position(ctx *sql.Context) (uint64, error) {
	l.s.current.showsPosition = true
	at, err := position(l.s, ctx, nil)
	if err != nil {
		return 0, err
	}
	return at.(uint64), nil
}

// HashOf declines on an error, as the engine raises it only if there is a row.
func (l *lookups) HashOf(ctx *sql.Context, revision string) (string, error) {
	if _, err := l.s.tx.View(ctx); err != nil {
		return "", err
	}
	l.s.current.showsPosition = true
	hash, err := hashOf(l.s, ctx, []string{revision})
	if err != nil {
		return "", fastpath.ErrDeclined
	}
	return hash.(string), nil
}

func (l *lookups) Open(
	ctx *sql.Context, reader *table.Reader, name string, asOf *string, tableName *table.Name,
) error {
	if !isStored(name, tableName) {
		return fastpath.ErrDeclined
	}
	l.s.tx.NoteQuery()
	l.s.current.namesTable = true
	defer l.asker.Resume(l.base.parent)
	if opened, err := l.openAtHead(ctx, reader, name, asOf, tableName); opened || err != nil {
		return err
	}
	if asOf != nil && l.s.tx.CheckRefs(l.s.locate(name).Database) != nil {
		return fastpath.ErrDeclined
	}
	return l.openInCheckout(ctx, reader, name, asOf, tableName)
}

func isStored(database string, name *table.Name) bool {
	return !strings.EqualFold(database, sql.InformationSchemaDatabaseName) && !systable.IsFixedName(name.String())
}

func (l *lookups) openInCheckout(
	ctx *sql.Context, reader *table.Reader, name string, asOf *string, tableName *table.Name,
) error {
	checkout, err := l.s.open(ctx, name)
	if err != nil {
		return err
	}
	if asOf != nil {
		// The engine looks for a view at the head, even AS OF another commit.
		if _, isView, err := checkout.Root.GetViewDefinition(ctx, tableName.String()); isView || err != nil {
			return fastpath.ErrDeclined
		}
		if checkout, err = (database{name}).openAsOf(ctx, *asOf); err != nil {
			return err
		}
	}
	t, found, err := checkout.Root.Table(ctx, name, tableName.String())
	if !found || err != nil {
		return fastpath.ErrDeclined
	}
	return reader.Use(ctx, t)
}

// openAtHead is a short cut for a table at the head of a branch. It leaves all else to openInCheckout,
// errors included, except that the node may refuse the read.
func (l *lookups) openAtHead(
	ctx *sql.Context, reader *table.Reader, name string, asOf *string, tableName *table.Name,
) (bool, error) {
	at := l.s.locate(name)
	head, found, err := l.s.tx.Unedited(ctx, at)
	if found && asOf != nil {
		if reader.MayHaveViews(ctx, head) {
			return false, nil
		}
		head, found, err = l.s.tx.Unedited(ctx, at.Relative(*asOf))
	}
	return found && reader.Open(ctx, head, tableName), err
}

func (l *lookups) Describe(ctx *sql.Context) ([]*querypb.Field, error) {
	s := l.s
	ctx = s.Context(ctx.Context)
	warnings := len(s.Warnings())
	bindings, err := bind(s.current.params)
	if err != nil {
		return nil, fastpath.ErrDeclined
	}
	builder := planbuilder.New(ctx, s.engine.gms.Analyzer.Catalog, nil)
	builder.SetBindings(bindings)
	node, _, _, flags, err := builder.Parse(s.current.text, nil, false)
	var notes hook.ResultNotes
	if err == nil {
		s.current.resultNotes = &notes
		node, err = s.engine.gms.Analyzer.Analyze(ctx, node, nil, flags)
	}
	if err != nil || len(s.Warnings()) != warnings {
		return nil, fastpath.ErrDeclined
	}
	s.current.columnsBehind = notes.Behind
	return s.current.fields(ctx, withBounds(node.Schema(ctx), notes.Bounds)), nil
}
