package coding

import (
	"bytes"
	"context"
	"regexp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// The key of an index on a virtual column is computed by whoever writes or removes the row, here or in Dolt. Dolt has
// the engine's functions as they come, and many of ours differ. So no entry is written or removed unless both give the
// same key, and no index is searched unless they do for every row: see layout.Index.Searchable.

// ContextForKeys is for making the entries of a layout outside any statement. Only formulas need a session, and to begin one
// takes longer than a small commit's keys do.
func ContextForKeys(ctx context.Context, l *layout.Layout) *sql.Context {
	if !l.HasVirtual {
		return &sql.Context{Context: ctx}
	}
	return sql.NewContext(calendar.WithView(ctx, nil))
}

// IndexKey returns a row's entry in a secondary index, in the memory of reuse.
func (c *Coder) IndexKey(
	ctx *sql.Context, index *layout.Index, row layout.Row, reuse tuple.Tuple,
) (tuple.Tuple, error) {
	if !slices.ContainsFunc(index.Declared, func(i int) bool { return c.Layout.Columns[i].Virtual }) {
		return c.EncodeIndexKey(ctx, index, row, nil, reuse)
	}
	// An entry must be found again by a session in another time zone.
	ctx = ctx.WithContext(calendar.WithView(ctx.Context, nil))
	values, err := c.DecodeForKeys(ctx, row, nil)
	if err != nil {
		return nil, err
	}
	key, err := c.EncodeIndexKey(ctx, index, row, values, reuse)
	if err != nil {
		return nil, err
	}
	if inDolt, err := c.keyInDolt(ctx, index, row, values.Copy()); err != nil || !bytes.Equal(inDolt, key) {
		return nil, hook.Unsupported("index %s of %s cannot hold the key %s, since Dolt would compute another; "+
			"drop the index, and index a STORED generated column instead",
			index.Name, c.Table, DescribeKey(ctx, c.Layout, index.Declared, values))
	}
	return key, nil
}

// DecodeForKeys is Decode by the formulas that the indexes go by. It computes only some virtual columns, or with nil all.
func (c *Coder) DecodeForKeys(ctx *sql.Context, row layout.Row, only []int) (sql.Row, error) {
	r, err := c.LoadRules(ctx)
	if err != nil {
		return nil, err
	}
	values, err := c.DecodeStored(ctx, row)
	for i := 0; i < len(values) && err == nil; i++ {
		if c.Layout.Columns[i].Virtual && (only == nil || slices.Contains(only, i)) {
			values[i], err = c.virtualBy(ctx, r.keyed[i], i, values)
		}
	}
	return values, err
}

// KeyByDolt gives the entry that Dolt stores for a row, also where our own formula fails.
func (c *Coder) KeyByDolt(ctx *sql.Context, index *layout.Index, row layout.Row) (tuple.Tuple, error) {
	values, err := c.DecodeStored(ctx, row)
	if err != nil {
		return nil, err
	}
	return c.keyInDolt(ctx, index, row, values)
}

// keyInDolt overwrites the documents, the shapes and the virtual columns among values.
func (c *Coder) keyInDolt(
	ctx *sql.Context, index *layout.Index, row layout.Row, values sql.Row,
) (_ tuple.Tuple, err error) {
	defer hush(ctx)()
	needed := c.Layout.VirtualInputs(index)
	if c.dolts == nil {
		c.dolts = make([]sql.Expression, len(values))
	}
	for i, value := range values {
		if stored, ok := value.(*jsondoc.Stored); ok {
			text, _ := stored.GetBytes(ctx) // which has them at hand
			if values[i], _, err = types.JSON.Convert(ctx, text); err != nil {
				return nil, err
			}
		}
	}
	swapShapes(values)
	for _, position := range needed {
		if c.dolts[position] == nil {
			if c.dolts[position], err = c.resolveAsDolt(ctx, position); err != nil {
				return nil, err
			}
		}
		if values[position], err = c.dolts[position].Eval(ctx, values); err != nil {
			return nil, err
		}
	}
	swapShapes(values)
	return c.EncodeIndexKey(ctx, index, row, values, nil)
}

// swapShapes gives shapes the axes that they have in Dolt's functions, or ours again.
func swapShapes(values sql.Row) {
	for i, value := range values {
		if shape, ok := value.(types.GeometryValue); ok {
			values[i] = srs.SwapForStorage(shape)
		}
	}
}

func (c *Coder) resolveAsDolt(ctx *sql.Context, position int) (sql.Expression, error) {
	schema := c.Layout.Schema("", c.Table)
	for i, column := range schema {
		if coerce.IsTimespan(column.Type) {
			column.Type = types.Time
		}
		if i != position {
			column.Default, column.Generated, column.OnUpdate = nil, nil, nil
		}
	}
	all, err := c.resolve(ctx, planbuilder.New(ctx, sql.MapCatalog{Funcs: hook.EngineFunctions}, nil), schema)
	if err != nil {
		return nil, err
	}
	return all[position], nil
}

// OddNumber matches both spellings of the JSON values that Dolt prints otherwise, such as 1e21, or an array with one.
var OddNumber = regexp.MustCompile(`^[\[{]|^-?[\d.]+e-?\d+$|^-?[\d.]{16,}$`)

// MayMissNumbers is false if a search is only for texts that cannot be such a value.
func MayMissNumbers(ranges []sql.MySQLRange) bool {
	return slices.ContainsFunc(slices.Concat(ranges...), func(column sql.MySQLRangeColumnExpr) bool {
		low, _ := column.LowerBound.(sql.Below)
		text, isText := low.Key.(string)
		high, _ := column.UpperBound.(sql.Above)
		padded, _ := column.UpperBound.(sql.Below) // which ends the text with any trailing spaces
		isOne := high.Key == text || padded.Key == text+"!"
		isNarrowed := column.Type() != sql.RangeType_All
		return types.IsText(column.Typ) && isNarrowed && (!isText || !isOne || OddNumber.MatchString(text))
	})
}
