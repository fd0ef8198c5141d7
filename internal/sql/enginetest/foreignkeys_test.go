package enginetest

import (
	"errors"
	"flag"
	"regexp"
	"slices"
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/sql/table"
)

// TestMain leaves out the cases of Truncate that make triggers without asking, and the one that expects the counter,
// which all branches share, to start again.
func TestMain(m *testing.M) {
	if err := flag.Set("test.skip", "^TestSuite$/^Truncate$/(Triggers|^auto_increment)"); err != nil {
		panic(err)
	}
	m.Run()
}

// withEnginesKind gives an error about a foreign key the kind that the suite knows for its number.
func withEnginesKind(err error) error {
	if _, isWorded := table.DriverMessage(err); isWorded && errors.Unwrap(err) != nil && sql.CastSQLError(err).Num != mysql.ERDupEntry {
		err = errors.Unwrap(err)
	}
	switch numbered, isNumbered := errors.AsType[*mysql.SQLError](err); {
	case !isNumbered:
	case numbered.Num == 3008:
		return sql.ErrForeignKeyDepthLimit.New()
	case numbered.Num == mysql.ERRowIsReferenced2:
		return sql.ErrForeignKeyParentViolation.New()
	}
	return err
}

// refusedKeys matches, in each script, the statements about the tables whose foreign keys are refused, as
// docs/reference/tables.md lists them. Nearly all join columns of different types.
var refusedKeys = map[string]string{
	"SET DEFAULT not supported":                                                 `SET DEFAULT`, // in other words
	"binary with foreign key":                                                   `child_binary_1\b|child_varbinary_10`,
	"CREATE TABLE Type Mismatch special case for strings":                       `child3`,
	"ALTER TABLE MODIFY COLUMN type change allowed when lengthening string":     `(parent|child)3 MODIFY v1 BINARY\(30`,
	"May use different collations as long as the character sets are equivalent": `t2`,
	"Referenced index includes implicit primary key columns":                    `child[234]`,
	"enums with foreign keys":                                                   `child[1-4]`,
	"set with foreign keys":                                                     `child[1-4]`,
	"decimals with foreign keys":                                                `child_dec_(4_1|3_2|65_30)`,
	"datetime with foreign keys":                                                `child`,
	"timestamps with foreign keys":                                              `child`,
	"time with foreign keys":                                                    `child`,
}

// expectMySQLsOrphans restates the answers to a child whose parent table is missing. MySQL gives its usual error 1452.
func expectMySQLsOrphans() {
	for _, script := range slices.Concat(queries.ForeignKeyTests, queries.InfoSchemaScripts) {
		for i, assertion := range script.Assertions {
			if assertion.ExpectedErr == sql.ErrForeignKeyNotResolved {
				script.Assertions[i].ExpectedErr = sql.ErrForeignKeyChildViolation
			}
		}
	}
}

func skipRefusedKeys() {
	for _, script := range slices.Concat(queries.ForeignKeyTests, queries.CreateForeignKeyTests, queries.ScriptTests) {
		if pattern, has := refusedKeys[script.Name]; has {
			for i, assertion := range script.Assertions {
				script.Assertions[i].Skip = assertion.Skip || regexp.MustCompile(pattern).MatchString(assertion.Query)
			}
		}
	}
}
