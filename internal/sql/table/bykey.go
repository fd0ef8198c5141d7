package table

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/fit"
	"github.com/relaychain/relaychain/internal/sql/literals"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// ErrNeedsPlan leaves an UPDATE to the engine. Nothing has been changed.
var ErrNeedsPlan = errors.New("the update needs a plan")

// RowUpdate is the change of one row, worked out without a plan. Only the planning is left out: the row is read and
// written as the engine would, so indexes, unique and foreign keys, and the footprint need no second set of rules.
type RowUpdate struct {
	table    *Table
	layout   *layout.Layout
	bindings map[string]sqlparser.Expr
	// key has the fields of the primary key, in its order.
	key [][]byte
	// assigned has the expression for each column, or nil.
	assigned      []sqlparser.Expr
	before, after sql.Row
}

// UpdateByKey finds what `SET assignments WHERE condition` does. It returns ErrNeedsPlan unless the condition gives a
// whole key of integers, each value is plain or its own column plus an integer, and the row is there and changes.
func (t *Table) UpdateByKey(
	ctx *sql.Context, assignments sqlparser.AssignmentExprs, condition sqlparser.Expr,
	bindings map[string]sqlparser.Expr,
) (*RowUpdate, error) {
	l := t.currentLayout()
	if l.Keyless || l.HasVirtual || !l.Primary.IsOrdered() || len(l.Message.Checks) > 0 ||
		slices.ContainsFunc(l.Columns, isComputed) {
		return nil, ErrNeedsPlan
	}
	u := &RowUpdate{
		table: t, layout: l, bindings: bindings, key: make([][]byte, len(l.Primary.Declared)),
		assigned: make([]sqlparser.Expr, len(l.Columns)), after: make(sql.Row, len(l.Columns)),
	}
	if !u.bindAssignments(assignments) || !u.bindKey(ctx, condition) ||
		slices.ContainsFunc(u.key, func(field []byte) bool { return field == nil }) {
		return nil, ErrNeedsPlan
	}
	if err := u.read(ctx); err != nil {
		return nil, err
	}
	if !u.change() {
		return nil, ErrNeedsPlan
	}
	return u, nil
}

func isComputed(c layout.Column) bool {
	return c.Generated || c.OnUpdate != "" || c.Hidden || c.SystemHidden
}

// position is that of the column that e names, or -1.
func (u *RowUpdate) position(e sqlparser.Expr) int {
	column, ok := e.(*sqlparser.ColName)
	if !ok || column.StoredProcVal != nil || strings.HasPrefix(column.Name.String(), "@") {
		return -1
	}
	if of := column.Qualifier; !of.IsEmpty() &&
		(!of.DbQualifier.IsEmpty() || !of.SchemaQualifier.IsEmpty() || of.Name.String() != u.table.name) {
		return -1
	}
	return u.layout.ColumnByName(column.Name.String())
}

// bindAssignments puts the constants into after.
func (u *RowUpdate) bindAssignments(assignments sqlparser.AssignmentExprs) bool {
	for _, assignment := range assignments {
		i := u.position(assignment.Name)
		if i < 0 || u.assigned[i] != nil {
			return false
		}
		column := &u.layout.Columns[i]
		if column.PrimaryKey || column.AutoIncrement {
			return false
		}
		u.assigned[i] = assignment.Expr
		if _, isStep := u.step(i); isStep {
			continue
		}
		value, isPlain := literals.Plain(assignment.Expr, u.bindings, column.Codec.Type)
		if !isPlain || value == nil && !column.Nullable {
			return false
		}
		u.after[i] = value
	}
	return true
}

// step gives what is added to an integer column that is assigned `column + constant` or `column - constant`.
func (u *RowUpdate) step(position int) (int64, bool) {
	sum, ok := u.assigned[position].(*sqlparser.BinaryExpr)
	if !ok || u.position(sum.Left) != position || !types.IsInteger(u.layout.Columns[position].Codec.Type) {
		return 0, false
	}
	value, _ := literals.Plain(sum.Right, u.bindings, types.Int32)
	step, ok := value.(int32)
	if sum.Operator == sqlparser.MinusStr {
		return -int64(step), ok && step >= 0
	}
	return int64(step), ok && step >= 0 && sum.Operator == sqlparser.PlusStr
}

func (u *RowUpdate) bindKey(ctx *sql.Context, condition sqlparser.Expr) bool {
	switch c := condition.(type) {
	case *sqlparser.AndExpr:
		return u.bindKey(ctx, c.Left) && u.bindKey(ctx, c.Right)
	case *sqlparser.ComparisonExpr:
		position := u.position(c.Left)
		i := slices.Index(u.layout.Primary.Declared, position)
		if i < 0 || u.key[i] != nil || c.Operator != sqlparser.EqualStr {
			return false
		}
		codec := u.layout.Columns[position].Codec
		value, _ := literals.Plain(c.Right, u.bindings, codec.Type)
		if value == nil || !types.IsInteger(codec.Type) {
			return false
		}
		var err error
		u.key[i], err = codec.Append(ctx, nil, nil, value)
		return err == nil
	}
	return false
}

// read leaves large values unread, as leaveBlobsUnread does, unless they are assigned.
func (u *RowUpdate) read(ctx *sql.Context) error {
	rows, err := u.table.Select(ctx, Query{Equal: u.key, Columns: allColumns(u.layout)})
	if err != nil {
		return err
	}
	for i := range u.layout.Columns {
		if u.assigned[i] == nil && u.layout.Columns[i].MayBeLarge() {
			rows.outputs[i].place = nowhere
		}
	}
	if u.before, err = rows.Next(ctx); errors.Is(err, io.EOF) {
		return ErrNeedsPlan
	}
	return err
}

// change completes after, and reports whether it fits and surely differs from before.
func (u *RowUpdate) change() (differs bool) {
	for i, old := range u.before {
		if step, isStep := u.step(i); isStep {
			if u.after[i] = stepped(old, step, u.layout.Columns[i].Codec.Type); u.after[i] == nil {
				return false
			}
		} else if u.assigned[i] == nil {
			u.after[i] = old
			continue
		}
		differs = differs || plainlyDiffers(old, u.after[i])
	}
	return differs
}

// stepped is nil for NULL, and for a sum that does not fit.
func stepped(old any, step int64, column sql.Type) any {
	const farFromOverflow = 1 << 62
	var n int64
	switch v := reflect.ValueOf(old); {
	case v.CanInt() && -farFromOverflow < v.Int() && v.Int() < farFromOverflow:
		n = v.Int()
	case v.CanUint() && v.Uint() < farFromOverflow:
		n = int64(v.Uint())
	default:
		return nil
	}
	return fit.ShortcutFor(column)(strconv.FormatInt(n+step, 10))
}

// plainlyDiffers holds only for values that the engine's comparison tells apart too.
func plainlyDiffers(before, after any) bool {
	if before == nil || after == nil {
		return (before == nil) != (after == nil)
	}
	switch before := before.(type) {
	case int8, int16, int32, int64, uint8, uint16, uint32, uint64, float64:
		return before != after
	case string:
		after, ok := after.(string)
		return ok && strings.TrimRight(before, " ") != strings.TrimRight(after, " ")
	case []byte:
		after, ok := after.([]byte)
		return ok && !bytes.Equal(before, after)
	}
	return false
}

// Apply hands the row to the table's editor, which may refuse it.
func (u *RowUpdate) Apply(ctx *sql.Context) error {
	e := &editor{table: u.table}
	if err := e.Update(ctx, u.before, u.after); err != nil {
		return cmp.Or(e.DiscardChanges(ctx, err), err)
	}
	return e.Close(ctx)
}
