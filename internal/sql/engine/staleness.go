package engine

import (
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/duration"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/engine/errnum"
)

const varMaxStaleness = "relaychain_max_staleness"

// parseMaxStaleness reads a connection's own bound. Zero stands for the node's, which the empty text asks for.
func parseMaxStaleness(value any) (time.Duration, error) {
	text, isText := value.(string)
	if isText && text == "" {
		return 0, nil
	}
	bound, err := duration.Parse(text)
	if err != nil || bound == 0 {
		const hint = " (write a duration above zero such as '10m', or DEFAULT)"
		return 0, sql.ErrInvalidSystemVariableValue.New(varMaxStaleness+hint, value)
	}
	return bound, nil
}

// mayReadOutdated reports whether the statement could succeed on commits that it names by their hashes.
// One that needs a ref after all fails as it would have without a view.
func (s *Session) mayReadOutdated() bool {
	if s.tx.Started() || s.locks != nil {
		return false
	}
	switch s.current.meant.AST.(type) {
	case nil, sqlparser.SelectStatement, *sqlparser.Use: // a fast lookup has no syntax tree
		return true
	}
	return false
}

// unlessOutdated drops the refusal to open the head of a branch, for a step that reads nothing of it: choosing a
// database, or one that the planner takes even for a table AS OF a hash. Any other table is refused at the next step.
func (s *Session) unlessOutdated(err error) error {
	if reason := s.tx.Outdated(); reason != nil && errors.Is(err, reason) || errors.Is(err, repo.ErrStaleMirror) {
		return nil
	}
	return err
}

// withoutStaleMirrors keeps a stale mirror from failing what information_schema says of other databases. It stays in
// the list, and so fails the statement, if that is run in it or names it.
func (s *Session) withoutStaleMirrors(ctx *sql.Context, databases []string) []string {
	if s.current.listsOnlyNames() {
		return databases
	}
	return slices.DeleteFunc(slices.Clone(databases), func(name string) bool {
		err := s.tx.CheckRefs(name)
		if !errors.Is(err, repo.ErrStaleMirror) || s.current.mayName(name) ||
			reflog.SameName(s.locate(s.GetCurrentDatabase()).Database, name) {
			return false
		}
		ctx.Warn(errnum.Temporary, "%s is left out: %v", name, err)
		return true
	})
}

// mayName reports whether the statement may mean a database. A query can do so only by a text or by a qualifier.
func (st *statementState) mayName(database string) (found bool) {
	if _, isQuery := st.meant.AST.(sqlparser.SelectStatement); !isQuery {
		return hasWord(st.text, database)
	}
	syntax.Inspect(st.meant.AST, func(node sqlparser.SQLNode) {
		switch n := node.(type) {
		case *sqlparser.SQLVal:
			found = found || n.Type == sqlparser.StrVal && hasWord(string(n.Val), database)
		case sqlparser.TableName:
			found = found || !n.DbQualifier.IsEmpty() && hasWord(n.DbQualifier.String(), database)
		}
	})
	return found
}

// hasWord reports whether a text has a name, in any letter case, other than as part of a longer one.
func hasWord(text, name string) bool {
	const edge = `[^\pL\pN_$-]`
	found, err := regexp.MatchString(`(?i)(^|`+edge+`)`+regexp.QuoteMeta(name)+`($|`+edge+`)`, text)
	return found || err != nil
}
