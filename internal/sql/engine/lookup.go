package engine

import (
	"context"
	"strings"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"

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
	// context serves them all. Its query and time are those of the first, and none of them uses either.
	context *sql.Context
	// parent is the context that it was made from.
	parent context.Context
	task   turns.Task
	asker  turns.Asker
	// send takes the batches of the one that runs. killed is nil until that is listed as a process.
	send   func(*sqltypes.Result) error
	killed *atomic.Bool
}

// Lookup answers the first statement of text as Run would, if package fastpath can. Otherwise it returns
// fastpath.ErrDeclined, and keeps any view that it opened for Run; Rest must follow.
func (s *Session) Lookup(
	ctx context.Context, text string, multi bool, params Params, send func(*sqltypes.Result) error,
) (last *fastpath.Reply, rest string, err error) {
	statement, matched := s.lookups.match(text, multi, params)
	if !matched {
		return nil, "", fastpath.ErrDeclined
	}
	text, rest = statement.Text()
	s.lookups.asker.Admit(ctx, s.client.User, statement.Shape())
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.enter(Statement{Text: text}, toRun); err != nil {
		return nil, "", err
	}
	// Most lookups are over too soon to be listed or killed, unless they may wait for another node.
	if s.engine.repo.MayWait() || s.lookups.demandsMoreThanTheNode() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		s.lookups.list(cancel)
	}
	ctx, cancelTimeout := s.current.withUserTimeout(ctx)
	defer cancelTimeout()
	s.lookups.send = send
	defer s.lookups.end()
	if s.lookups.parent != ctx {
		s.lookups.parent, s.lookups.context = ctx, s.Context(turns.With(ctx, &s.lookups.task))
	}
	s.lookups.task.User = s.client.User
	s.lookups.task.Restart()
	s.current.params = params
	err = s.settle(s.lookups.context, func(ctx *sql.Context) (err error) {
		if (admission{s}).isUnderGlobalLock() || (admission{s}).checkPosition(ctx) != nil {
			return fastpath.ErrDeclined
		}
		last, err = statement.Run(ctx, &s.lookups, s.lookups.sendBatch)
		return err
	})
	return last, rest, err
}

// demandsMoreThanTheNode reports whether the session may have to wait for a position or a proof that others need not.
func (l *lookups) demandsMoreThanTheNode() bool {
	s := l.s
	return s.settings.minPosition != 0 || s.settings.latest || s.settings.maxStaleness != 0 || s.doubt != 0 ||
		s.namedLocks.takenAt != 0 || s.engine.acceptsWrites() && s.spansStatements() && !s.tx.Started()
}

// list shows the running lookup as a process. KILL ends it at its next GoesOn, and also calls cancel.
func (l *lookups) list(cancel context.CancelFunc) {
	killed := new(atomic.Bool)
	l.killed = killed
	l.s.activity.begin(strings.Clone(l.s.current.text), l.s.GetCurrentDatabase(), func() {
		killed.Store(true)
		cancel()
	})
}

func (l *lookups) sendBatch(batch *sqltypes.Result) error {
	if err := l.GoesOn(); err != nil {
		return err
	}
	l.s.witness.tellWatches()
	return l.send(batch)
}

func (l *lookups) end() {
	if l.killed != nil {
		l.s.activity.begin("", l.s.GetCurrentDatabase(), nil)
	}
	l.send, l.killed = nil, nil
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
	s.current = statementState{rights: s.current.rights, outputs: s.current.outputs}
}

func (l *lookups) SetMinPosition(position int64) {
	l.s.settings.minPosition = reflog.Position(position)
}

func (l *lookups) GoesOn() error {
	if l.killed == nil {
		l.list(func() {})
	}
	if l.killed.Load() {
		return context.Canceled
	}
	return turns.Step(l.context)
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
	defer l.asker.Resume(ctx)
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
