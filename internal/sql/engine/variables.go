package engine

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/compat/typing"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

const (
	// MaxPreparedBytes bounds the text of a session's prepared statements together.
	MaxPreparedBytes = 16 << 20
	// variablePackets bounds a session's user variables together, as a multiple of the largest value.
	variablePackets = 4
	nameOverhead    = 128
)

var _ limits.Session = (*Session)(nil)

// MaxValue implements limits.Session.
func (s *Session) MaxValue() int64 { return s.engine.config.MaxValueBytes }

// Share implements limits.Session. A lookup has one once it is overseen, as it is after reading a large value.
func (s *Session) Share() *limits.Share {
	if lookup := s.activity.lookup.Load(); s.current.share == nil && lookup != nil {
		if o := lookup.overseen.Load(); o != nil {
			return o.share
		}
	}
	return s.current.share
}

// Text implements limits.Session.
func (s *Session) Text() string { return s.current.meant.Text }

// Fail implements limits.Session.
func (s *Session) Fail(err error) { s.current.failLater(err) }

// Catalog implements hook.Session.
func (s *Session) Catalog() sql.Catalog { return s.engine.gms.Analyzer.Catalog }

// SetUserVariable implements sql.Session.
func (s *Session) SetUserVariable(ctx *sql.Context, name string, value any, t sql.Type) error {
	name = syntax.VariableName(name)
	if text, ok := value.(typing.AssignedText); ok {
		value, t = text.Value, text.Type
	}
	size, err := limits.Admit(ctx, value)
	if err != nil {
		return err
	}
	if size > s.variables.sizes[strings.ToLower(name)] {
		if err := memory.CheckKeeping(s.variables.total + size); err != nil {
			return err
		}
	}
	if limit := variablePackets * s.MaxValue(); !s.variables.put(strings.ToLower(name), size, limit) {
		return fmt.Errorf("a session's user variables may hold %d bytes together; set some to NULL", limit)
	}
	return s.BaseSession.SetUserVariable(ctx, name, value, t)
}

// GetUserVariable implements sql.Session.
func (s *Session) GetUserVariable(ctx *sql.Context, name string) (sql.Type, any, error) {
	name = syntax.VariableName(name)
	if err := s.current.share.Claim(s.variables.sizes[strings.ToLower(name)]); err != nil {
		return nil, nil, err
	}
	return s.BaseSession.GetUserVariable(ctx, name)
}

// checkKeeping comes before a statement that may add to what the session keeps in memory after it.
func (s *Session) checkKeeping(statement Statement) error {
	if isOnlyBoundary(statement.AST) { // which frees what the transaction has
		return nil
	}
	err := checkKept(s.keptBytes())
	if _, prepares := statement.AST.(*sqlparser.Prepare); prepares && err == nil {
		err = memory.CheckKeeping(s.prepared.sizes.total * limits.Expansion)
	}
	return err
}

// checkGrowth follows a statement before which the transaction kept so much. One that is quick is over before the guard of
// memory looks at it, and may be the only one of its transaction.
func (s *Session) checkGrowth(before int64) error {
	if s.tx.Finished() || s.endsWithStatement() || s.current.wrote != "" {
		return nil
	}
	kept := s.keptBytes()
	if kept <= before {
		return nil
	}
	err := checkKept(kept)
	// To undo a statement frees its rows, but not its long values, nor the ranges that it has read.
	s.current.overfills = err != nil && before < memory.Large
	return err
}

// keptBytes is about the memory that the transaction keeps between statements.
func (s *Session) keptBytes() int64 {
	kept := s.tx.KeptBytes()
	for _, p := range s.tx.savepoints {
		kept += int64(len(p.name))
	}
	return kept
}

// checkKept lets a transaction have all the room that a statement may, since a load takes that much before it spills.
func checkKept(size int64) error { return memory.Check(min(size, memory.Large)) }

// holdings are the sizes of things that outlast their statement, so that stopping one would not free them.
type holdings struct {
	sizes map[string]int64
	total int64
}

// put adds or replaces a thing, unless the total would pass limit.
func (h *holdings) put(name string, size, limit int64) bool {
	size += int64(len(name)) + nameOverhead
	total := h.total - h.sizes[name] + size
	if total > limit {
		return false
	}
	if h.sizes == nil {
		h.sizes = make(map[string]int64)
	}
	h.sizes[name], h.total = size, total
	return true
}

func (h *holdings) remove(name string) {
	h.total -= h.sizes[name]
	delete(h.sizes, name)
}
