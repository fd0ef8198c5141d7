package compat

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser lacks an ENGINE in quotes, and options in a CREATE TABLE ... SELECT that declares no column. In ALTER TABLE
// it lacks CHARSET and wants commas between the options, and the engine forgets a COLLATE at the next CHARACTER SET.
// It ignores the CHARSET of ALTER DATABASE. tablesyntax.go finds the options among a statement's tokens.
func init() {
	register(Correction{
		Name: "tableoptions", Order: -300, Syntax: mendTableOptions,
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"resolveCreateSelect": keepTableOptions},
	})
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

const tableOptionName pattern = "charset|collate|engine|auto_increment|comment|row_format|key_block_size|" +
	"avg_row_length|checksum|compression|delay_key_write|encryption|insert_method|max_rows|min_rows|pack_keys|" +
	"stats_auto_recalc|stats_persistent|stats_sample_pages|autoextend_size"

// splitTableOptions reads the options with which tokens begin, and spells each as the parser wants it. One may begin with
// a comma.
func splitTableOptions(tokens []Token) (options [][]Token, rest []Token) {
	for {
		name := 0
		if len(options) > 0 && pattern(",").begins(tokens) {
			name++
		}
		if pattern("default charset|character|collate").begins(tokens[name:]) {
			name++
		}
		value := name + 1
		if pattern("character set").begins(tokens[name:]) {
			value++
		} else if !tableOptionName.begins(tokens[name:]) {
			return options, tokens
		}
		if pattern("=").begins(tokens[value:]) {
			value++
		}
		if value == len(tokens) {
			return options, tokens
		}
		option := tokens[:value+1]
		switch {
		case tokens[name].Is("charset"):
			option = joined(option[:name], option[name].respelt("CHARACTER SET"), option[name+1:])
		case tokens[name].Is("engine") && tokens[value].Kind == sqlparser.STRING:
			option = slices.Concat(option[:value], quotedName(option[value]))
		}
		options, tokens = append(options, option), tokens[value+1:]
	}
}

// separateTableOptions makes a clause of each option in one clause of an ALTER TABLE. A COLLATE stays with the CHARACTER
// SET before it.
func separateTableOptions(clause []Token) (restated []Token) {
	options, rest := splitTableOptions(clause)
	for i, option := range options {
		followsCharset := i > 0 && slices.ContainsFunc(options[i-1], func(t Token) bool { return t.Is("set") })
		if followsCharset && pattern("default collate").begins(option) {
			option = joined(option[0].respelt(""), option[1:])
		}
		if i > 0 && (!followsCharset || !option[0].Is("collate")) {
			restated = append(restated, Tokens(",")...)
		}
		restated = append(restated, option...)
	}
	return append(restated, rest...)
}

// noColumn stands in an empty list of columns until that is parsed.
const noColumn = "relaychain no column"

func restateOptionsWithoutColumns(body []Token) []Token {
	options, query := splitTableOptions(body)
	if len(options) == 0 || !pattern("as|select|with|(").begins(query) {
		return body
	}
	return slices.Concat(Tokens("(`"+noColumn+"` INT)"), slices.Concat(options...), query)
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
