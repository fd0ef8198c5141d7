package scalar

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// Destination is the column that a value is written to.
type Destination struct {
	Name   string
	Type   sql.Type
	Bounds coerce.Bounds
	// Row counts the statement's rows from 1, for messages.
	Row int64
}

// Fit gives a value as its column holds it. Every value that a statement, a default or a generated column writes comes
// through here. from is the type of the expression that gave it: the engine's own conversion goes by the Go type alone.
//
// Beside an error it gives the nearest value that the column holds, which is what IGNORE stores, or nil if not even
// IGNORE excuses the error.
func (d Destination) Fit(ctx *sql.Context, value any, from sql.Type) (any, error) {
	if stored := d.fitPlainly(value, from); stored != nil {
		return stored, nil
	}
	return d.fitByRules(ctx, value, from)
}

func (d Destination) fitByRules(ctx *sql.Context, value any, from sql.Type) (any, error) {
	value, err := sql.UnwrapAny(ctx, value)
	if value == nil || err != nil {
		return nil, err
	}
	if value == "" && (types.IsNumber(d.Type) || types.IsYear(d.Type)) && !sql.LoadSqlMode(ctx).Strict() {
		ctx.Warn(mysql.ERTruncatedWrongValueForField, "Incorrect value: '' for column '%s' at row %d", d.Name, d.Row)
		value, from = int64(0), types.Int64 // older programs leave strict mode in order to send this for an empty field
	}
	switch to := d.Type; {
	case types.IsGeometry(to):
		return d.fitShape(ctx, value)
	case types.IsJSON(to):
		if value, err = ForColumn(ctx, value, from, to); err != nil {
			return nil, err
		}
		return d.converted(ctx, value)
	case IsMoment(to):
		return d.fitMoment(ctx, value, from)
	case coerce.IsMember(to):
		return d.fitMember(ctx, value, from)
	case types.IsBit(to):
		return d.fitBits(ctx, value, from)
	case types.IsYear(to):
		return coerce.FitYear(ctx, value, from)
	case types.IsNumber(to):
		if d.Bounds == "" {
			return coerce.FitNumber(ctx, value, from, to)
		}
		stored, err := coerce.FitNumber(ctx, value, from, to)
		stored, outOfBounds := d.Bounds.Fit(stored, to)
		return stored, cmp.Or(outOfBounds, err)
	case types.IsText(to):
		return d.fitText(ctx, value, from)
	case to.Type() == sqltypes.Vector && coerce.IsBinary(from):
		if data, isString := value.(string); isString { // as the engine holds _binary '...'
			value = []byte(data)
		}
	}
	return d.converted(ctx, value)
}

// SourceType is the type that Fit needs of an expression. A LONGBLOB is a number only as a literal, such as 0x41.
func SourceType(ctx *sql.Context, e sql.Expression) sql.Type {
	if typ := e.Type(ctx); typ != types.LongBlob || IsLiteralValue(e) {
		return typ
	}
	return types.MediumBlob
}

// SourceTypeOf is SourceType for a column of a query.
func SourceTypeOf(column *sql.Column) sql.Type {
	if column.Type == types.LongBlob && column.Source != "" {
		return types.MediumBlob
	}
	return column.Type
}

// ImplicitDefault is what a NOT NULL column without a default is filled with.
func ImplicitDefault(typ sql.Type) any {
	if types.IsEnum(typ) {
		return uint16(1)
	}
	return EmptyValue(typ)
}

// EmptyValue is a type's zero. That of JSON is the document null.
func EmptyValue(typ sql.Type) any {
	if types.IsJSON(typ) {
		return types.JSONDocument{}
	}
	return typ.Zero()
}

// converted is the engine's conversion, for a value that it reads correctly.
func (d Destination) converted(ctx *sql.Context, value any) (any, error) {
	stored, inRange, err := d.Type.Convert(ctx, value)
	if err == nil && inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(value, d.Type)
	}
	if err != nil {
		return nil, err
	}
	return stored, nil
}

func (d Destination) fitShape(ctx *sql.Context, value any) (any, error) {
	if err := geometry.CheckShape(value); err != nil {
		return nil, err
	}
	stored, err := d.converted(ctx, value)
	if sql.ErrNotMatchingSRID.Is(err) {
		err = sql.ErrNotMatchingSRIDWithColName.New(d.Name, err)
	}
	return stored, err
}

func (d Destination) fitMoment(ctx *sql.Context, value any, from sql.Type) (any, error) {
	stored, err := ForColumn(ctx, value, from, d.Type)
	if err == nil {
		stored, err = d.converted(ctx, stored)
	}
	if err == nil {
		return stored, nil
	}
	o, unreadable := NewOperand(ctx, value, from)
	if unreadable != nil {
		return nil, unreadable
	}
	if coerce.IsTimespan(d.Type) {
		if r, ok := o.ParseTime(ctx); ok || r.Truncated {
			return coerce.WithDeclaredDigits(TimeValue(r.Time), d.Type), err
		}
	} else if r, ok := o.ParseDate(ctx); ok && r.Truncated {
		if date, unfit := d.converted(ctx, FitDate(r.Date, d.Type)); unfit == nil && date != nil {
			return date, err
		}
	}
	return d.Type.Zero(), err
}

const erDataTruncated = 1265

func (d Destination) fitMember(ctx *sql.Context, value any, from sql.Type) (_ any, err error) {
	if value == uint16(0) && types.IsEnum(from) && types.IsEnum(d.Type) { // which marks a value that was no member
		return value, nil
	}
	if types.IsNumber(from) || types.IsYear(from) || types.IsBit(from) {
		value, err = coerce.WholePart(ctx, value, from)
	} else {
		var text string
		text, err = d.textOf(ctx, value, from)
		value = strings.TrimRight(text, " ")
	}
	if err != nil {
		return nil, err
	}
	text, _ := value.(string)
	hasGap := types.IsSet(d.Type) && strings.Contains(text, ",") && slices.Contains(strings.Split(text, ","), "") && // which the engine skips
		!coerce.HasMembers(ctx, d.Type, text)
	if stored, err := d.converted(ctx, value); err == nil && !hasGap {
		return stored, nil
	}
	err = types.ErrDataTruncatedForColumnAtRow.New(d.Name, d.Row)
	if value == "" && !sql.LoadSqlMode(ctx).Strict() { // which is how a dump loads what IGNORE has stored
		ctx.Warn(erDataTruncated, "%s", err.Error())
		err = nil
	}
	return d.nearestMembers(ctx, value), err
}

func (d Destination) nearestMembers(ctx *sql.Context, value any) any {
	set, isSet := d.Type.(sql.SetType)
	if !isSet {
		return uint16(0)
	}
	text, isText := value.(string)
	if !isText {
		bits, _ := value.(int64)
		return uint64(bits) & (1<<set.NumberOfElements() - 1) //nolint:gosec // the bits are wanted
	}
	var members uint64
	for name := range strings.SplitSeq(text, ",") {
		if member, err := d.converted(ctx, name); err == nil && coerce.HasMembers(ctx, set, name) {
			members |= member.(uint64)
		}
	}
	return members
}

func (d Destination) fitBits(ctx *sql.Context, value any, from sql.Type) (_ any, err error) {
	if coerce.IsMember(from) {
		value, err = coerce.FitNumber(ctx, value, from, types.Uint64)
	} else if types.IsJSON(from) || IsMoment(from) {
		value, err = coerce.Text(ctx, value, from)
	} else if types.IsFloat(from) {
		value, err = coerce.WholePart(ctx, value, from)
	} else if exact, ok := value.(*apd.Decimal); ok && exact.Sign() < 0 { // whose sign the engine would drop
		return uint64(0), sql.ErrValueOutOfRange.New(value, d.Type)
	}
	if err != nil {
		return nil, err
	}
	if data, ok := value.([]byte); ok {
		value = strings.TrimLeft(string(data), "\x00")
	}
	stored, err := d.converted(ctx, value)
	if err != nil {
		return uint64(math.MaxUint64) >> (64 - d.Type.(types.BitType).NumberOfBits()), err
	}
	return stored, nil
}

func (d Destination) fitText(ctx *sql.Context, value any, from sql.Type) (_ any, err error) {
	column, binary := d.Type.(sql.StringType), coerce.IsBinary(d.Type)
	var text string
	if single, isSingle := value.(float32); isSingle {
		value, from = singleText(single, column.MaxCharacterLength()), types.LongText
	}
	switch data, isBytes := value.([]byte); {
	case isBytes && binary && int64(len(data)) <= column.MaxByteLength():
		return d.converted(ctx, data)
	case binary:
		text, err = coerce.Bytes(ctx, value, from)
	case types.IsBit(from):
		text, err = coerce.Text(ctx, value, types.Uint64)
	default:
		text, err = d.textOf(ctx, value, from)
	}
	if err != nil {
		return nil, err
	}
	if column.Type() == sqltypes.Char {
		text = strings.TrimRight(text, " ")
	}
	stored, err := d.converted(ctx, text)
	switch {
	case types.ErrBadCharsetString.Is(err):
		named := context.WithValue(context.WithValue(ctx.Context, types.ColumnNameKey, d.Name), types.RowNumberKey,
			d.Row)
		_, err = d.converted(ctx.WithContext(named), text)
		stored, _ = d.fitText(ctx, string(types.TruncateInvalidUTF8([]byte(text))), types.LongText)
		return stored, err
	case types.ErrLengthBeyondLimit.Is(err):
		kept := cutText(text, column)
		if stored, err = d.converted(ctx, kept); err == nil && (binary || strings.Trim(text[len(kept):], " ") != "") {
			err = types.ErrLengthBeyondLimit.New(text[:min(len(text), maxShownText)], d.Name)
		}
		if kept, isText := stored.(string); isText && column.Type() == sqltypes.Char {
			stored = strings.TrimRight(kept, " ")
		}
	}
	if kept, isText := stored.(string); isText {
		if err := coerce.CheckCharacters(kept, column); err != nil {
			return nil, err
		}
	}
	return stored, err
}

// textOf reads bytes in the column's character set. Those for UTF-8 are left to the column, which says where they go wrong.
func (d Destination) textOf(ctx *sql.Context, value any, from sql.Type) (string, error) {
	data, err := coerce.Text(ctx, value, from)
	charset := TextCollation(d.Type).CharacterSet()
	if err != nil || !coerce.IsBinary(from) || charset == sql.CharacterSet_utf8mb4 || charset == sql.CharacterSet_utf8mb3 {
		return data, err
	}
	text, valid := coerce.Decoded(data, charset)
	if !valid {
		return "", mysql.NewSQLError(mysql.ERTruncatedWrongValueForField, mysql.SSUnknownSQLState,
			"the bytes %.32X for column '%s' at row %d are no text in %s", data, d.Name, d.Row, charset)
	}
	return text, nil
}

// singleText gives a FLOAT that is stored in a text all the digits of its DOUBLE, or as many as there is room for.
func singleText(single float32, room int64) string {
	const most, fewest = 16, 6
	text := coerce.FloatText(float64(single), -1)
	for digits := most; digits >= fewest && int64(len(text)) > room; digits-- {
		text = coerce.FloatText(float64(single), digits)
	}
	return text
}

// maxShownText bounds what an error repeats of a text.
const maxShownText = 256

// cutText gives as many whole characters of a text as its column holds.
func cutText(text string, column sql.StringType) string {
	if coerce.IsBinary(column) {
		return text[:min(int64(len(text)), column.MaxByteLength())]
	}
	if types.IsTextBlob(column) && column.CharacterSet().MaxLength() > 1 { // whose limit is in bytes
		return string(types.TruncateInvalidUTF8([]byte(text[:min(int64(len(text)), column.MaxByteLength())])))
	}
	end := 0
	for range column.MaxCharacterLength() {
		_, size := utf8.DecodeRuneInString(text[end:])
		if end += size; size == 0 {
			break
		}
	}
	return text[:end]
}

// ComparingAsSQL gives a copy of a schema whose texts compare as they do in a statement.
func ComparingAsSQL(schema sql.Schema) sql.Schema {
	schema = schema.Copy()
	for _, column := range schema {
		column.Type = Comparing(column.Type)
	}
	return schema
}

// ComparingExactly gives a type whose texts compare by code point.
func ComparingExactly(typ sql.Type) sql.Type {
	text, ok := coerce.EngineText(typ)
	if !ok || !weighsAlike(text) {
		return typ
	}
	exact := types.MustCreateString(text.Type(), text.Length(), text.CharacterSet().BinaryCollation())
	return coerce.CountingCharacters(exact)
}
