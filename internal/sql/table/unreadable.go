package table

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
)

// Unreadable stands for a table whose definition cannot be used, such as one that a merge in Dolt has left with a
// generated column that reads a renamed one. It has a name and no columns, which is enough to list it and to drop it.
type Unreadable struct {
	name string
	// Reason is what reading it fails with.
	Reason error
}

var _ sql.Table = Unreadable{}

// FindUnreadable reports whether a table exists and cannot be read.
func (r *Root) FindUnreadable(ctx *sql.Context, name string) (_ Unreadable, found bool) {
	stored, table, err := r.Find(ctx, name)
	if table != nil {
		err = coding.NewCoder(table.Layout, stored, nil).CheckExpressions(ctx)
		return Unreadable{stored, err}, err != nil
	}
	return Unreadable{stored, err}, IsBadDefinition(err)
}

// IsBadDefinition reports a stored message that is malformed, or of a kind that is not supported.
func IsBadDefinition(err error) bool {
	return errors.Is(err, serial.ErrUnsupported) || errors.Is(err, serial.ErrMalformed)
}

// Name implements sql.Table.
func (u Unreadable) Name() string { return u.name }

func (u Unreadable) String() string { return u.name }

// Schema implements sql.Table.
func (Unreadable) Schema(*sql.Context) sql.Schema { return nil }

// Collation implements sql.Table.
func (Unreadable) Collation() sql.CollationID { return sql.Collation_Default }

// Partitions implements sql.Table.
func (u Unreadable) Partitions(*sql.Context) (sql.PartitionIter, error) { return nil, u.Reason }

// PartitionRows implements sql.Table.
func (u Unreadable) PartitionRows(*sql.Context, sql.Partition) (sql.RowIter, error) {
	return nil, u.Reason
}
