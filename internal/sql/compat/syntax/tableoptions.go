package syntax

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser lacks an ENGINE in quotes, and options in a CREATE TABLE ... SELECT that declares no column. In ALTER TABLE
// it lacks CHARSET and wants commas between the options, and the engine forgets a COLLATE at the next CHARACTER SET.
// It ignores the CHARSET of ALTER DATABASE. tablesyntax.go finds the options among a statement's tokens.
func TableOptions() hook.Correction {
	return hook.Correction{
		Name: "tableoptions", Syntax: mendTableOptions,
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"resolveCreateSelect": keepTableOptions},
	}
}

// keepTableOptions is for the comment and the first key of a CREATE TABLE ... SELECT, which the engine drops.
func keepTableOptions(resolve analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		resolved, same, err := resolve(ctx, a, root, scope, selector, flags)
		written, creates := root.(*plan.CreateTable)
		if copier, copies := resolved.(*plan.TableCopier); creates && copies {
			if create, ok := copier.Destination.(*plan.CreateTable); ok {
				create.TableOpts = written.TableOpts
			}
		}
		return resolved, same, err
	}
}

const tableOptionName lex.Pattern = "charset|collate|engine|auto_increment|comment|row_format|key_block_size|" +
	"avg_row_length|checksum|compression|delay_key_write|encryption|insert_method|max_rows|min_rows|pack_keys|" +
	"stats_auto_recalc|stats_persistent|stats_sample_pages|autoextend_size"

// splitTableOptions reads the options with which tokens begin, and spells each as the parser wants it. One may begin with
// a comma.
func splitTableOptions(tokens []lex.Token) (options [][]lex.Token, rest []lex.Token) {
	for {
		name := 0
		if len(options) > 0 && lex.Pattern(",").Begins(tokens) {
			name++
		}
		if lex.Pattern("default charset|character|collate").Begins(tokens[name:]) {
			name++
		}
		value := name + 1
		if lex.Pattern("character set").Begins(tokens[name:]) {
			value++
		} else if !tableOptionName.Begins(tokens[name:]) {
			return options, tokens
		}
		if lex.Pattern("=").Begins(tokens[value:]) {
			value++
		}
		if value == len(tokens) {
			return options, tokens
		}
		option := tokens[:value+1]
		switch {
		case tokens[name].Is("charset"):
			option = lex.Joined(option[:name], option[name].Respelt("CHARACTER SET"), option[name+1:])
		case tokens[name].Is("engine") && tokens[value].Kind == sqlparser.STRING:
			option = slices.Concat(option[:value], lex.QuotedName(option[value]))
		}
		options, tokens = append(options, option), tokens[value+1:]
	}
}

// separateTableOptions makes a clause of each option in one clause of an ALTER TABLE. A COLLATE stays with the CHARACTER
// SET before it.
func separateTableOptions(clause []lex.Token) (restated []lex.Token) {
	options, rest := splitTableOptions(clause)
	for i, option := range options {
		followsCharset := i > 0 && slices.ContainsFunc(options[i-1], func(t lex.Token) bool { return t.Is("set") })
		if followsCharset && lex.Pattern("default collate").Begins(option) {
			option = lex.Joined(option[0].Respelt(""), option[1:])
		}
		if i > 0 && (!followsCharset || !option[0].Is("collate")) {
			restated = append(restated, lex.Tokens(",")...)
		}
		restated = append(restated, option...)
	}
	return append(restated, rest...)
}

// noColumn stands in an empty list of columns until that is parsed.
const noColumn = "relaychain no column"

func restateOptionsWithoutColumns(body []lex.Token) []lex.Token {
	options, query := splitTableOptions(body)
	if len(options) == 0 || !lex.Pattern("as|select|with|(").Begins(query) {
		return body
	}
	return slices.Concat(lex.Tokens("(`"+noColumn+"` INT)"), slices.Concat(options...), query)
}

func mendTableOptions(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.DDL:
		if n.OptSelect != nil && n.TableSpec != nil && len(n.TableSpec.Columns) == 1 &&
			n.TableSpec.Columns[0].Name.EqualString(noColumn) {
			n.TableSpec.Columns = nil
		}
	case *sqlparser.DBDDL:
		for _, option := range n.CharsetCollate {
			if strings.EqualFold(option.Type, "charset") {
				option.Type = "character set"
			}
		}
	case *sqlparser.AlterTable:
		var earlier sqlparser.AlterCollationSpec
		for _, clause := range n.Statements {
			if spec := clause.AlterCollationSpec; spec != nil {
				spec.CharacterSet = cmp.Or(spec.CharacterSet, earlier.CharacterSet)
				spec.Collation = cmp.Or(spec.Collation, earlier.Collation)
				earlier = *spec
			}
		}
	}
	return node, nil
}
