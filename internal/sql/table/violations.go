package table

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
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
	if caused, ok := err.(interface{ Cause() error }); ok && IsDuplicate(err) {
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
func errDuplicate(ctx *sql.Context, coder *coding.Coder, l *layout.Layout, index *layout.Index, rival layout.Row) error {
	values, err := coder.Decode(ctx, rival)
	if err != nil {
		return err
	}
	parts := coding.DescribeValues(ctx, l, index.Declared, values)
	plain := sql.NewUniqueKeyErr("["+strings.Join(parts, ",")+"]", index.Primary, values).(interface{ Cause() error })
	cause := violation{
		plain.Cause(),
		fmt.Sprintf("Duplicate entry '%s' for key '%s.%s'", strings.Join(parts, "-"), coder.Table, index.Name),
	}
	if index.Primary {
		return sql.ErrPrimaryKeyViolation.Wrap(cause)
	}
	return sql.ErrUniqueKeyViolation.Wrap(cause)
}

// WordForeignKey adds MySQL's words to the engine's error about a foreign key, which has only the key's name.
func (t *Table) WordForeignKey(ctx *sql.Context, err error) error {
	var deed string
	switch sql.CastSQLError(err).Num { // an error from within a cascade has lost its kind
	case mysql.ERRowIsReferenced2:
		deed = "delete or update a parent"
	case mysql.ErNoReferencedRow2:
		deed = "add or update a child"
	default:
		return err
	}
	keys, _ := t.Root.LoadForeignKeys(ctx, t.Root.ForeignKeys) // which the statement has loaded before
	i := slices.IndexFunc(keys, func(key serial.ForeignKey) bool {
		return strings.Contains(err.Error(), "fk: `"+key.Name+"`,")
	})
	if i < 0 {
		return err
	}
	key := keys[i]
	if l, err := t.Root.LinkOf(ctx, key); err == nil {
		key = l.Resolved()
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

// RivalOf finds the stored row that a duplicate has met.
func RivalOf(err error) (rival sql.UniqueKeyError, found bool) {
	if told, ok := err.(*rivalError); ok { //nolint:errorlint // it is never wrapped
		return sql.UniqueKeyError(*told), true
	}
	if caused, ok := err.(interface{ Cause() error }); ok && IsDuplicate(err) {
		return errors.AsType[sql.UniqueKeyError](caused.Cause())
	}
	return rival, false
}

// DescribeRow gives a row's key for a message, or all its values if it has none.
func (r *Root) DescribeRow(ctx *sql.Context, name string, l *layout.Layout, row layout.Row) string {
	values, err := coding.NewCoder(l, name, &r.Storage).Decode(ctx, row)
	if err != nil {
		return "(unreadable)"
	}
	if l.Keyless {
		return coding.DescribeKey(ctx, l, AllColumns(l), values)
	}
	return coding.DescribeKey(ctx, l, l.Primary.Declared, values)
}

// IsDuplicate reports a violation of a primary or a unique key.
func IsDuplicate(err error) bool {
	return err != nil && (sql.ErrPrimaryKeyViolation.Is(err) || sql.ErrUniqueKeyViolation.Is(err))
}
