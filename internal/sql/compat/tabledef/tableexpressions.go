package tabledef

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The engine cannot read some expressions that it prints in a table's definition. Its parser takes a condition as a
// default, a generated column or a part of an index only in a second pair of parentheses. And it plans an index on an
// expression only for a table that exists.
func TableExpressions() hook.Correction {
	return hook.Correction{Name: "tableexpressions", Tokens: doubleParentheses}
}

func doubleParentheses(tokens []lex.Token) (restated []lex.Token, _ error) {
	if len(tokens) < 2 || tokens[0].Kind != sqlparser.CREATE && tokens[0].Kind != sqlparser.ALTER ||
		!slices.Contains([]int{sqlparser.TABLE, sqlparser.INDEX, sqlparser.UNIQUE}, tokens[1].Kind) {
		return tokens, nil
	}
	type pair struct{ isDoubled, listsParts bool }
	var open []pair
	awaitsParts := false
	for i, token := range tokens {
		restated = append(restated, token)
		switch token.Kind {
		case sqlparser.KEY, sqlparser.INDEX, sqlparser.UNIQUE:
			awaitsParts = true
		case ',':
			awaitsParts = false
		case '(':
			before := tokens[i-1].Kind
			isPart := len(open) > 0 && open[len(open)-1].listsParts && (before == '(' || before == ',')
			ofColumn := (before == sqlparser.AS || before == sqlparser.DEFAULT) &&
				(len(open) == 1 || tokens[0].Kind == sqlparser.ALTER) &&
				i+1 < len(tokens) && tokens[i+1].Kind != sqlparser.SELECT
			open, awaitsParts = append(open, pair{isPart || ofColumn, awaitsParts && !ofColumn}), false
			if isPart || ofColumn {
				restated = append(restated, lex.Tokens("(")...)
			}
		case ')':
			if len(open) == 0 {
				return tokens, nil
			}
			if open[len(open)-1].isDoubled {
				restated = append(restated, lex.Tokens(")")...)
			}
			open = open[:len(open)-1]
		}
	}
	return restated, nil
}

// CreateSteps cuts a CREATE TABLE into one without its indexes on expressions, and the statements that add those.
func CreateSteps(create *sqlparser.DDL) (bare *sqlparser.DDL, additions []sqlparser.Statement) {
	if create.Action != sqlparser.CreateStr || create.TableSpec == nil {
		return create, nil
	}
	stripped, spec := *create, *create.TableSpec
	stripped.TableSpec, spec.Indexes = &spec, nil
	var names []string
	for _, index := range create.TableSpec.Indexes {
		names = append(names, index.Info.Name.String())
	}
	for _, index := range create.TableSpec.Indexes {
		if info := index.Info; !indexesExpression(index.Fields) || info.Primary || info.Spatial || info.Fulltext ||
			info.Vector {
			spec.Indexes = append(spec.Indexes, index)
			continue
		}
		added := &sqlparser.IndexSpec{
			Action: sqlparser.CreateStr, ToName: index.Info.Name, Fields: index.Fields, Options: index.Options,
		}
		if added.ToName.IsEmpty() {
			added.ToName = sqlparser.NewColIdent(freeExpressionName(names))
			names = append(names, added.ToName.String())
		}
		if index.Info.Unique {
			added.Type = sqlparser.UniqueStr
		}
		clause := &sqlparser.DDL{Action: sqlparser.AlterStr, Table: create.Table, IndexSpec: added}
		additions = append(additions, &sqlparser.AlterTable{Table: create.Table, Statements: []*sqlparser.DDL{clause}})
	}
	return &stripped, additions
}
