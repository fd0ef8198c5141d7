package table

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// violation is an error about a key, with the words that drivers parse to learn which key it was.
type violation struct {
	error
	forDrivers string
}

func (v violation) Unwrap() error { return v.error }

// DriverMessage gives MySQL's words for a statement's own error about a duplicate or a foreign key.
func DriverMessage(err error) (message string, found bool) {
	if caused, ok := err.(interface{ Cause() error }); ok && isDuplicate(err) {
		err = caused.Cause()
	}
	v, found := err.(violation) //nolint:errorlint // whoever wraps it has more to say
	return v.forDrivers, found
}

// rivalError is what REPLACE and upserts get in place of errDuplicate, whose words and stack traces would take longer
// than the rest of their work. No client sees it.
type rivalError sql.UniqueKeyError

func (*rivalError) Error() string { return "another row has that key" }

// errDuplicate carries the row that is in the way.
func errDuplicate(ctx *sql.Context, coder *coder, l *layout.Layout, index *layout.Index, rival layout.Row) error {
	values, err := coder.Decode(ctx, rival)
	if err != nil {
		return err
	}
	parts := describeValues(ctx, l, index.Declared, values)
	plain := sql.NewUniqueKeyErr("["+strings.Join(parts, ",")+"]", index.Primary, values).(interface{ Cause() error })
	cause := violation{
		plain.Cause(),
		fmt.Sprintf("Duplicate entry '%s' for key '%s.%s'", strings.Join(parts, "-"), coder.table, index.Name),
	}
	if index.Primary {
		return sql.ErrPrimaryKeyViolation.Wrap(cause)
	}
	return sql.ErrUniqueKeyViolation.Wrap(cause)
}

// wordForeignKey adds MySQL's words to the engine's error about a foreign key, which has only the key's name.
func (t *Table) wordForeignKey(ctx *sql.Context, err error) error {
	var deed string
	switch sql.CastSQLError(err).Num { // an error from within a cascade has lost its kind
	case mysql.ERRowIsReferenced2:
		deed = "delete or update a parent"
	case mysql.ErNoReferencedRow2:
		deed = "add or update a child"
	default:
		return err
	}
	keys, _ := t.root.loadForeignKeys(ctx, t.root.foreignKeys) // which the statement has loaded before
	i := slices.IndexFunc(keys, func(key serial.ForeignKey) bool {
		return strings.Contains(err.Error(), "fk: `"+key.Name+"`,")
	})
	if i < 0 {
		return err
	}
	key := keys[i]
	if l, err := t.root.link(ctx, key); err == nil {
		key = l.resolved()
	}
	quoted := func(names ...string) string {
		parts := make([]string, len(names))
		for i, name := range names {
			parts[i] = sql.DefaultMySQLSchemaFormatter.QuoteIdentifier(name)
		}
		return strings.Join(parts, ", ")
	}
	return violation{err, fmt.Sprintf(
		"Cannot %s row: a foreign key constraint fails (%s.%s, CONSTRAINT %s FOREIGN KEY (%s) REFERENCES %s (%s))",
		deed, quoted(t.database), quoted(key.Child.Table), quoted(key.Name), quoted(key.Child.Columns...),
		quoted(key.Parent.Table), quoted(key.Parent.Columns...))}
}
