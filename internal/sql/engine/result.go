package engine

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/fastpath"
)

// maxBatchBytes is the most that MySQL's protocol lets a client take in one row.
const maxBatchBytes = 1 << 30

// Clients round a binary value to the decimals of its column.
const (
	timePrecision = 6
	anyDecimals   = 31
)

var errRowTooLarge = errors.New("a row of the result is larger than 1 GiB")

// Run is Query for the wire protocol. It passes full batches to send and returns the last, which may be empty.
func (s *Session) Run(
	ctx context.Context, statement Statement, params Params, send func(*sqltypes.Result) error,
) (*sqltypes.Result, error) {
	bindings, err := bind(params)
	if err != nil {
		return nil, err
	}
	// go-mysql-server's plain EXPLAIN is a dummy, with text in numeric columns, on which drivers fail.
	if explain, ok := statement.AST.(*sqlparser.Explain); ok && explain.ExplainFormat == "" {
		explain.Plan = true
	}
	statement = statement.withBound(bindings)
	var last *sqltypes.Result
	err = s.Query(ctx, statement, bindings, func(ctx *sql.Context, schema sql.Schema, rows sql.RowIter) (err error) {
		last, err = s.current.encode(ctx, schema, rows, send)
		return err
	})
	return last, err
}

// encode makes a single batch if send is nil.
func (st *statementState) encode(
	ctx *sql.Context, schema sql.Schema, rows sql.RowIter, send func(*sqltypes.Result) error,
) (*sqltypes.Result, error) {
	batch := &sqltypes.Result{}
	if hasRows(schema) {
		batch.Fields = st.fields(ctx, schema)
	}
	for size := 0; ; {
		row, err := rows.Next(ctx)
		switch {
		case errors.Is(err, io.EOF):
			return batch, nil
		case err != nil:
			return nil, err
		case types.IsOkResult(row):
			return st.okResult(ctx, row[0].(types.OkResult)), nil
		case batch.Fields == nil:
			continue
		}
		values := make([]sqltypes.Value, len(schema))
		for i, column := range schema {
			if row[i] != nil {
				if values[i], err = wireValue(ctx, column, row[i]); err != nil {
					return nil, err
				}
				if size += values[i].Len(); size > maxBatchBytes {
					return nil, errRowTooLarge
				}
				if err := st.share.Holds(int64(values[i].Len())); err != nil {
					return nil, err
				}
			}
		}
		if batch.Rows = append(batch.Rows, values); send == nil || !fastpath.IsFullBatch(size, len(batch.Rows), len(schema)) {
			continue
		}
		if err := errors.Join(turns.Step(ctx), send(batch)); err != nil {
			return nil, err
		}
		batch, size = &sqltypes.Result{Fields: batch.Fields}, 0
	}
}

// wireValue gives a float that was stored with further places as a decimal, which is not rounded to its column's.
func wireValue(ctx *sql.Context, column *sql.Column, value any) (sqltypes.Value, error) {
	if bounds := coerce.Bounds(column.Extra); bounds != "" && bounds.Origin() != coerce.Computed {
		number, err := coerce.NumberOf(ctx, value, column.Type)
		if err != nil {
			return sqltypes.NULL, err
		}
		_, places, _ := bounds.Places()
		if text, hasFurther := bounds.Origin().Text(number.Float(ctx), places); hasFurther {
			return sqltypes.MakeTrusted(sqltypes.Decimal, []byte(text)), nil
		}
	}
	return scalar.WireValue(ctx, column.Type, nil, value)
}

// okResult also tells ROW_COUNT, which the engine leaves at 0 after a DELETE of all rows or a CREATE TABLE ... SELECT.
func (st *statementState) okResult(ctx *sql.Context, ok types.OkResult) *sqltypes.Result {
	if ddl, isDDL := st.meant.AST.(*sqlparser.DDL); isDDL && ddl.Action == sqlparser.TruncateStr {
		ok.RowsAffected = 0
	}
	if ok.RowsAffected > 0 {
		ctx.GetLastQueryInfo().RowCount.Store(int64(ok.RowsAffected)) //nolint:gosec // a count of rows
	}
	result := &sqltypes.Result{RowsAffected: ok.RowsAffected, InsertID: ok.InsertID}
	if ok.Info != nil {
		result.Info = ok.Info.String()
	}
	return result
}

// TakeResultNotes implements hook.Session.
func (s *Session) TakeResultNotes() (notes *hook.ResultNotes) {
	notes, s.current.resultNotes = s.current.resultNotes, nil
	return notes
}

// withBounds gives the schema of a result the bounds that its planning found, and no others.
func withBounds(schema sql.Schema, bounds []coerce.Bounds) sql.Schema {
	if len(bounds) != len(schema) {
		if !slices.ContainsFunc(schema, func(column *sql.Column) bool { return coerce.BoundsOf(column) != "" }) {
			return schema
		}
		bounds = make([]coerce.Bounds, len(schema))
	}
	schema = schema.Copy()
	for i, column := range schema {
		if types.IsFloat(column.Type) {
			column.Extra = string(bounds[i])
		}
	}
	return schema
}

// fields describes columns as the protocol does.
func (st *statementState) fields(ctx *sql.Context, schema sql.Schema) []*querypb.Field {
	fields, origins := make([]*querypb.Field, len(schema)), st.origins()
	for i, column := range st.lowered.AsWritten(schema) {
		origin := column
		if len(st.columnsBehind) == len(schema) && st.columnsBehind[i] != nil {
			origin = st.columnsBehind[i]
		}
		field := &querypb.Field{
			Name: column.Name, OrgName: origin.Name,
			Table: origin.Source, OrgTable: origins.of(origin.Source),
			Database:     st.shownSpelling(origin.DatabaseSource),
			Type:         column.Type.Type(),
			Charset:      charsetOf(ctx, column.Type),
			ColumnLength: column.Type.MaxTextResponseByteLength(ctx),
			Flags: flag(!column.Nullable, querypb.MySqlFlag_NOT_NULL_FLAG) |
				flag(origin.AutoIncrement, querypb.MySqlFlag_AUTO_INCREMENT_FLAG) |
				flag(origin.PrimaryKey, querypb.MySqlFlag_PRI_KEY_FLAG) |
				flag(types.IsUnsigned(column.Type), querypb.MySqlFlag_UNSIGNED_FLAG) |
				flag(types.IsTextBlob(column.Type), querypb.MySqlFlag_BLOB_FLAG),
		}
		switch t := column.Type.(type) {
		case sql.DecimalType:
			field.Decimals = uint32(t.Scale())
		case sql.DatetimeType:
			field.Decimals = uint32(t.Precision())
		case types.TimespanType_:
			field.Decimals = timePrecision
		default:
			digits, _ := coerce.TimeDigits(t)
			field.Decimals = uint32(digits) //nolint:gosec // at most 5
		}
		if scalar.IsBoolean(column.Type) {
			field.ColumnLength = 1 // by which drivers know a BOOLEAN
		}
		if types.IsFloat(column.Type) {
			field.Decimals = anyDecimals
			if _, places, declared := coerce.BoundsOf(column).Places(); declared {
				field.Decimals = uint32(places) //nolint:gosec // at most 30
			}
		}
		fields[i] = field
	}
	return fields
}

func flag(set bool, bit querypb.MySqlFlag) uint32 {
	if set {
		return uint32(bit)
	}
	return 0
}

func charsetOf(ctx *sql.Context, t sql.Type) uint32 {
	if types.IsBinaryType(t) || !types.IsTextOnly(t) && !types.IsEnum(t) && !types.IsSet(t) {
		return uint32(sql.Collation_binary)
	}
	if results := ctx.GetCharacterSetResults(); results != sql.CharacterSet_Unspecified {
		return uint32(results)
	}
	if collated, ok := t.(sql.TypeWithCollation); ok {
		return uint32(collated.Collation().CharacterSet())
	}
	return uint32(sql.Collation_Default.CharacterSet())
}
