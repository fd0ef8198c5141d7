package syntax

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// settleConversion makes the CONVERT TO of an ALTER TABLE the first of its clauses that set a collation, since the tree
// does not tell it from a new default. As in MySQL, it overrides the earlier ones, and holds for the columns that the
// statement defines. A later default then changes only the table's.
func settleConversion(statement sqlparser.Statement, text string, options sqlparser.ParserOptions) error {
	alter, ok := statement.(*sqlparser.AlterTable)
	if !ok {
		return nil
	}
	setting, _ := Partition(alter.Statements, func(c *sqlparser.DDL) bool { return c.AlterCollationSpec != nil })
	if len(setting) == 0 {
		return nil
	}
	tokens, _ := lex.Tokenize(text, options)
	later, converts := countDefaultsAfterConversion(tokens)
	if !converts {
		return nil
	} else if later >= len(setting) {
		return hook.Unsupported(
			"this ALTER TABLE cannot have both CONVERT TO and a default collation; use two statements",
		)
	}
	overridden, conversion := setting[:len(setting)-later-1], setting[len(setting)-later-1].AlterCollationSpec
	collation, err := sql.ParseCollation(conversion.CharacterSet, conversion.Collation, false)
	if err != nil {
		return nil //nolint:nilerr // it is reported when the statement runs
	}
	for _, clause := range setting {
		spec := clause.AlterCollationSpec
		other, err := sql.ParseCollation(spec.CharacterSet, spec.Collation, false)
		if err == nil && other.CharacterSet() != collation.CharacterSet() {
			const erConflictingDeclarations = 1302
			return mysql.NewSQLError(
				erConflictingDeclarations,
				mysql.SSUnknownSQLState,
				"Conflicting declarations: 'CHARACTER SET %s' and 'CHARACTER SET %s'",
				collation.CharacterSet(),
				other.CharacterSet(),
			)
		} else if err != nil {
			return mysql.NewSQLError(mysql.ERUnknownCollation, mysql.SSUnknownSQLState, "%v", err)
		}
	}
	alter.Statements = slices.DeleteFunc(
		alter.Statements,
		func(c *sqlparser.DDL) bool { return slices.Contains(overridden, c) },
	)
	for _, clause := range alter.Statements {
		if clause.TableSpec != nil {
			for _, column := range clause.TableSpec.Columns {
				convertDefinition(&column.Type, collation)
			}
		}
	}
	return nil
}

// countDefaultsAfterConversion counts the clauses that set a default collation after the last CONVERT TO.
func countDefaultsAfterConversion(tokens []lex.Token) (count int, converts bool) {
	clauses, _ := lex.SplitAtCommas(tokens)
	for _, clause := range slices.Backward(clauses) {
		at := lex.IndexOutsideParentheses(clause, sqlparser.CONVERT)
		if at >= 0 && lex.Pattern("convert to").Begins(clause[at:]) {
			return count, true
		}
		if lex.Pattern("character|collate").Begins(clause) || lex.Pattern("default character|collate").Begins(clause) {
			count++
		}
	}
	return 0, false
}

var textTypeNames = []string{
	"char", "character", "varchar", "char varying", "character varying", "tinytext", "text", "mediumtext", "longtext",
	"enum", "set",
}

func convertDefinition(typ *sqlparser.ColumnType, collation sql.CollationID) {
	name := strings.ToLower(typ.Type)
	name = strings.TrimPrefix(strings.TrimPrefix(name, "national "), "n") // whose character set is overridden too
	if !slices.Contains(textTypeNames, name) || collation == sql.Collation_binary ||
		strings.EqualFold(typ.Charset, "binary") || strings.EqualFold(typ.Collate, "binary") {
		return
	}
	typ.Type, typ.Charset, typ.Collate = name, collation.CharacterSet().Name(), collation.Name()
	if typ.BinaryCollate {
		typ.Collate = ""
	}
}
