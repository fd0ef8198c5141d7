package engine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/engine/systable"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// tableHost is a session as package systable sees it.
type tableHost struct{ s *Session }

func (h tableHost) Tx() *vcs.Tx                     { return h.s.tx.Tx }
func (h tableHost) Locate(database string) vcs.Name { return h.s.locate(database) }
func (h tableHost) Analyzer() *analyzer.Analyzer    { return h.s.engine.gms.Analyzer }
func (h tableHost) Gathers()                        { h.s.current.share.Gathers() }
func (h tableHost) CloseLater(rows sql.RowIter)     { h.s.current.closeLater(rows) }
func (h tableHost) Closed(rows sql.RowIter)         { delete(h.s.current.iterators, rows) }

var _ sql.TableFunctionProvider = provider{}

func (provider) TableFunction(ctx *sql.Context, name string) (sql.TableFunction, bool) {
	return systable.FindFunction(tableHost{sessionOf(ctx)}, name)
}

func (p provider) WithTableFunctions(added ...sql.TableFunction) (sql.TableFunctionProvider, error) {
	return extendedProvider{p, added}, nil
}

// extendedProvider has more table functions. The engine's own test suite asks for one.
type extendedProvider struct {
	provider
	added []sql.TableFunction
}

func (p extendedProvider) TableFunction(ctx *sql.Context, name string) (sql.TableFunction, bool) {
	for _, f := range p.added {
		if strings.EqualFold(f.Name(), name) {
			return f, true
		}
	}
	return p.provider.TableFunction(ctx, name)
}

// callsTableFunction reports whether a statement may read more than the tables that it names.
func callsTableFunction(ast sqlparser.Statement) (found bool) {
	syntax.Inspect(ast, func(node sqlparser.SQLNode) {
		_, calls := node.(*sqlparser.TableFuncExpr)
		found = found || calls
	})
	return found
}
