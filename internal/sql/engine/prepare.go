package engine

import (
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// preparedStatements are those of PREPARE, by name.
type preparedStatements struct {
	named map[string]Statement
	sizes holdings
}

func (p *preparedStatements) remove(name string) {
	p.sizes.remove(name)
	delete(p.named, name)
}

// meant gives the statement that an EXECUTE stands for.
func (p *preparedStatements) meant(statement Statement) Statement {
	if execute, ok := statement.AST.(*sqlparser.Execute); ok {
		if prepared, found := p.named[execute.Name]; found {
			return prepared
		}
	}
	return statement
}

// prepare runs PREPARE. It parses the text itself, so that EXECUTE means just what the same text would.
func (s executor) prepare(ctx *sql.Context, outer Statement, ast *sqlparser.Prepare, consume Consumer) error {
	s.current.incidental = !s.tx.active()
	text := ast.Expr
	if name, isVariable := strings.CutPrefix(text, "@"); isVariable {
		kind, value, err := s.GetUserVariable(ctx, name)
		if err != nil {
			return err
		}
		text = "NULL"
		if value != nil {
			if text, _, err = types.ConvertToCollatedString(ctx, value, kind); err != nil {
				return err
			}
		}
	}
	inner, _, err := s.Parse(text, false)
	if err == nil {
		inner, err = s.unabridged(inner) // EXECUTE has the engine run the syntax tree
	}
	if err != nil {
		return err
	}
	if !s.prepared.sizes.put(ast.Name, int64(len(text)), MaxPreparedBytes) {
		return fmt.Errorf("a session's prepared statements may have %d bytes together; DEALLOCATE some",
			MaxPreparedBytes)
	}
	checked := inner.Text
	if sources, _ := sourcesAsOf(inner.AST); sources != nil || hasTableFunction(inner.AST) {
		checked = "SELECT 1" // the statement's columns are known only when it runs
	}
	outer.AST, s.current.meant = &sqlparser.Prepare{Name: ast.Name, Expr: checked}, inner
	schema, rows, err := s.execute(ctx, outer, nil, consume)
	if err != nil {
		return err
	}
	if s.prepared.named == nil {
		s.prepared.named = make(map[string]Statement)
	}
	s.prepared.named[ast.Name] = inner
	s.PrepareQuery(ast.Name, inner.AST)
	return consume(ctx, schema, sql.RowsToRowIter(*rows...))
}
