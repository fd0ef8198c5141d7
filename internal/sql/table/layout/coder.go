package layout

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer/analyzererrors"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// Coder converts between one table's stored rows and the engine's. It is not safe for concurrent use.
type Coder struct {
	layout *Layout
	blobs  Blobs
	table  string
	spill  tuple.SpillRule

	// Scratch space for the tuple being built.
	bytes  []byte
	fields [][]byte
}

// NewCoder returns a coder for the table of that name.
func (l *Layout) NewCoder(table string, blobs Blobs) *Coder {
	return &Coder{layout: l, blobs: blobs, table: table}
}

// Spilling returns a coder that stores large values as another writer does.
func (c *Coder) Spilling(rule tuple.SpillRule) *Coder {
	return &Coder{layout: c.layout, blobs: c.blobs, table: c.table, spill: rule}
}

// Encode returns a row's tuples, built in the memory of reuse. A keyless row comes out as one copy.
func (c *Coder) Encode(ctx context.Context, values sql.Row, reuse Row) (Row, error) {
	return c.EncodeKeeping(ctx, values, Kept{}, reuse)
}

// Kept is some columns outside the key that a new row takes from a stored one, so that their blobs are left alone.
type Kept struct {
	Columns []int
	From    Row
}

// EncodeKeeping is Encode, but for the kept columns, whose values it ignores.
func (c *Coder) EncodeKeeping(ctx context.Context, values sql.Row, kept Kept, reuse Row) (Row, error) {
	values, err := c.admitTimestamps(ctx, values)
	if err != nil {
		return Row{}, err
	}
	row, err := c.encode(ctx, values, kept, reuse)
	if err != nil {
		return Row{}, err
	}
	return row, c.CheckNulls(values, kept)
}

// MayBeLarge reports whether the column's values can be in blobs, and so are worth keeping.
func (c *Column) MayBeLarge() bool { return isLarge(c.Codec.Encoding) && !c.Place.InKey && !c.Virtual }

// admitTimestamps copies the row if it has to change it.
func (c *Coder) admitTimestamps(ctx context.Context, values sql.Row) (_ sql.Row, err error) {
	for i, value := range values[:min(len(values), len(c.layout.Columns))] {
		wall, ok := value.(time.Time)
		if !ok || !c.layout.Columns[i].Codec.isTimestamp() {
			continue
		}
		admitted, err := calendar.ViewOf(ctx).Admit(wall)
		if err != nil {
			return nil, fmt.Errorf("column %s: %w", c.layout.Columns[i].Name, err)
		}
		if admitted.Location() != wall.Location() {
			values = values.Copy()
			values[i] = admitted
		}
	}
	return values, nil
}

// CheckNulls refuses a NULL where none may be, except in the kept columns.
func (c *Coder) CheckNulls(values sql.Row, kept Kept) error {
	for i, value := range values {
		if value != nil || slices.Contains(kept.Columns, i) {
			continue
		}
		if column := &c.layout.Columns[i]; !column.Virtual && (column.Place.InKey || !column.Nullable) {
			return sql.ErrInsertIntoNonNullableProvidedNull.New(column.Name)
		}
	}
	return nil
}

// EncodeUnchecked is Encode for a row that is only to be compared, and may have NULL anywhere.
func (c *Coder) EncodeUnchecked(ctx context.Context, values sql.Row, reuse Row) (Row, error) {
	return c.encode(ctx, values, Kept{}, reuse)
}

func (c *Coder) encode(ctx context.Context, values sql.Row, kept Kept, reuse Row) (row Row, err error) {
	l := c.layout
	if err := c.encodeFields(ctx, values, false, len(l.valueEncodings), kept.Columns); err != nil {
		return Row{}, err
	}
	for _, position := range kept.Columns {
		column := &l.Columns[position]
		field := kept.From.At(column.Place)
		if !tuple.MustSpill(field, l.TargetRowSize()) { // then its place depends on the rest of the row
			if field, err = column.Codec.inline(ctx, c.blobs, field); err != nil {
				return Row{}, err
			}
		}
		c.fields[column.Place.Field] = field
	}
	if l.Keyless {
		c.fields[0] = tuple.AppendUint(nil, 1, tuple.CopiesSize)
	}
	store := func(content []byte) (chunk.Addr, error) { return c.blobs.WriteBlob(ctx, content) }
	if err := c.spill.Spill(c.fields, l.valueEncodings, l.TargetRowSize(), store); err != nil {
		return Row{}, err
	}
	if row.Value, err = c.finish(reuse.Value); err != nil {
		return Row{}, err
	}
	if l.Keyless {
		row.Key = tuple.AppendKeylessKey(reuse.Key[:0], row.Value)
	} else if row.Key, err = c.encodeKey(ctx, values, reuse.Key); err != nil {
		return Row{}, err
	}
	if size := len(row.Key) + len(row.Value); size > tuple.MaxSize {
		return Row{}, errTooLarge(size)
	}
	return row, nil
}

// EncodeKey returns the key that Encode would, in the memory of reuse.
func (c *Coder) EncodeKey(ctx context.Context, values sql.Row, reuse tuple.Tuple) (tuple.Tuple, error) {
	if c.layout.Keyless {
		row, err := c.EncodeUnchecked(ctx, values, Row{Key: reuse})
		return row.Key, err
	}
	return c.encodeKey(ctx, values, reuse)
}

func (c *Coder) encodeKey(ctx context.Context, values sql.Row, reuse tuple.Tuple) (tuple.Tuple, error) {
	if err := c.encodeFields(ctx, values, true, len(c.layout.Primary.Fields), nil); err != nil {
		return nil, err
	}
	return c.finishKey(reuse)
}

func (c *Coder) encodeFields(ctx context.Context, values sql.Row, inKey bool, count int, skipped []int) (err error) {
	if len(values) != len(c.layout.Columns) {
		return fmt.Errorf("a row of %d values does not fit the %d columns of %s", len(values),
			len(c.layout.Columns), c.table)
	}
	c.bytes, c.fields = c.bytes[:0], append(c.fields[:0], make([][]byte, count)...)
	for i := range c.layout.Columns {
		column := &c.layout.Columns[i]
		if column.Place.InKey != inKey || column.Virtual || slices.Contains(skipped, i) {
			continue
		}
		start := len(c.bytes)
		if c.bytes, err = column.Codec.Append(ctx, c.blobs, c.bytes, values[i]); err != nil {
			return err
		}
		c.fields[column.Place.Field] = c.bytes[start:]
	}
	return nil
}

func (c *Coder) finish(reuse tuple.Tuple) (tuple.Tuple, error) {
	if size := tuple.Size(c.fields); size > tuple.MaxSize {
		return nil, errTooLarge(size)
	}
	return tuple.Append(reuse[:0], c.fields...), nil
}

// maxKeySize is well above MySQL's 3,072 bytes, and lets an inner node hold several keys.
const maxKeySize = 16 << 10

func (c *Coder) finishKey(reuse tuple.Tuple) (tuple.Tuple, error) {
	if size := tuple.Size(c.fields); size > maxKeySize {
		return nil, fmt.Errorf("a key of %s takes %d bytes, over the limit of %d", c.table, size, maxKeySize)
	}
	return c.finish(reuse)
}

func errTooLarge(size int) error { return analyzererrors.ErrInvalidRowLength.New(tuple.MaxSize, size) }

// DecodeStored gives a row's values, with NULL for the virtual ones.
func (c *Coder) DecodeStored(ctx *sql.Context, row Row) (sql.Row, error) {
	return c.DecodeExcept(ctx, row, nil)
}

// DecodeExcept is DecodeStored with NULL for some more columns.
func (c *Coder) DecodeExcept(ctx *sql.Context, row Row, unread []int) (sql.Row, error) {
	values := make(sql.Row, len(c.layout.Columns))
	if err := c.DecodeInto(ctx, values, row, unread); err != nil {
		return nil, err
	}
	return values, nil
}

// DecodeInto is DecodeExcept into a row of NULLs.
func (c *Coder) DecodeInto(ctx *sql.Context, values sql.Row, row Row, unread []int) (err error) {
	if err := row.Check(); err != nil {
		return err
	}
	for i := range c.layout.Columns {
		if slices.Contains(unread, i) {
			continue
		}
		column := &c.layout.Columns[i]
		if values[i], err = column.Codec.Decode(ctx, c.blobs, row.At(column.Place)); err != nil {
			return err
		}
	}
	return nil
}

// Same reports whether two rows have, byte for byte, the same value in a column, wherever each keeps it.
func (c *Coder) Same(ctx context.Context, column int, a, b Row) (bool, error) {
	codec, place := c.layout.Columns[column].Codec, c.layout.Columns[column].Place
	left, right := a.At(place), b.At(place)
	if same := bytes.Equal(left, right); same || left == nil || right == nil || !isLarge(codec.Encoding) {
		return same, nil
	}
	left, err := codec.Content(ctx, c.blobs, left)
	if err != nil {
		return false, err
	}
	right, err = codec.Content(ctx, c.blobs, right)
	return bytes.Equal(left, right), err
}

// EncodeIndexKey returns a row's entry in a secondary index, in the memory of reuse. Its adaptive fields are inline.
// Virtual columns are taken from values.
func (c *Coder) EncodeIndexKey(
	ctx context.Context, index *Index, row Row, values sql.Row, reuse tuple.Tuple,
) (tuple.Tuple, error) {
	c.bytes, c.fields = c.bytes[:0], c.fields[:0]
	for _, part := range index.Fields {
		field, err := c.keyField(ctx, part, row, values)
		if err != nil {
			return nil, err
		}
		c.fields = append(c.fields, field)
	}
	return c.finishKey(reuse)
}

func (c *Coder) keyField(ctx context.Context, part KeyField, row Row, values sql.Row) (_ []byte, err error) {
	if part.Column < 0 {
		return row.Key.Field(0), nil
	}
	column := &c.layout.Columns[part.Column]
	field := row.At(column.Place)
	if column.Virtual {
		if field, err = column.Codec.Append(ctx, c.blobs, nil, values[part.Column]); err != nil {
			return nil, err
		}
	}
	if len(field) == 0 || part.IsWhole() {
		return column.Codec.inline(ctx, c.blobs, field)
	}
	content, err := column.Codec.Content(ctx, c.blobs, field)
	if err != nil {
		return nil, err
	}
	start := len(c.bytes)
	if part.Prefix > 0 {
		content = content[:min(len(content), part.Prefix)]
	}
	if part.Prefix > 0 || part.IsUnmarked {
		c.bytes = append(append(c.bytes, content...), 0)
		return c.bytes[start:], nil
	}
	cell, err := cellOf(ctx, content)
	c.bytes = append(c.bytes, cell[:]...)
	return c.bytes[start:], err
}

// cellOf uses the engine's bounding box, as Dolt does, so that each finds the other's entries.
func cellOf(ctx context.Context, content []byte) (tuple.Cell, error) {
	if err := geometry.CheckShape(content); err != nil { // another program may have stored it
		return tuple.Cell{}, err
	}
	value, _, err := types.GeometryType{}.Convert(ctx, content)
	if err != nil {
		return tuple.Cell{}, err
	}
	var box tuple.Box
	box.MinX, box.MinY, box.MaxX, box.MaxY = value.(types.GeometryValue).BBox()
	return box.Cell(), nil
}
