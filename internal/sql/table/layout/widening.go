package layout

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// integerBits leaves out the sign.
var integerBits = map[query.Type]int{
	sqltypes.Int8: 7, sqltypes.Int16: 15, sqltypes.Int24: 23, sqltypes.Int32: 31, sqltypes.Int64: 63,
	sqltypes.Uint8: 8, sqltypes.Uint16: 16, sqltypes.Uint24: 24, sqltypes.Uint32: 32, sqltypes.Uint64: 64,
}

// membered is an ENUM or a SET.
type membered interface {
	Values() []string
	Collation() sql.CollationID
}

// Holds reports whether type to has every value of type from. Unlike with Widens, it may store them otherwise.
func Holds(to, from sql.Type) bool {
	switch {
	case Widens(from, to):
		return true
	case types.IsInteger(from) && types.IsInteger(to):
		return integerBits[from.Type()] <= integerBits[to.Type()] && (types.IsUnsigned(from) || !types.IsUnsigned(to))
	case from.Type() == sqltypes.Float32:
		return to.Type() == sqltypes.Float64
	case from == coerce.WholeTime:
		return coerce.IsTimespan(to)
	}
	if short, ok := from.(sql.StringType); ok {
		long, ok := to.(sql.StringType)
		pads := to.Type() == sqltypes.Binary || to.Type() == sqltypes.Char
		return ok && !pads && short.Collation() == long.Collation() && short.MaxByteLength() <= long.MaxByteLength() &&
			mostCharacters(short) <= mostCharacters(long)
	}
	if from.Type() != to.Type() {
		return false
	}
	switch narrow := from.(type) {
	case sql.DecimalType:
		wide := to.(sql.DecimalType)
		return narrow.Scale() <= wide.Scale() && narrow.Precision()-narrow.Scale() <= wide.Precision()-wide.Scale()
	case sql.DatetimeType:
		return narrow.Precision() <= to.(sql.DatetimeType).Precision()
	case types.BitType:
		return narrow.NumberOfBits() <= to.(types.BitType).NumberOfBits()
	case membered:
		wide := to.(membered)
		return narrow.Collation() == wide.Collation() && len(membersBeyond(narrow, wide)) == 0
	}
	return false
}

// mostCharacters is for those of one byte, since a TEXT is bounded only by its bytes.
func mostCharacters(typ sql.StringType) int64 {
	if types.IsTextBlob(typ) {
		return typ.MaxByteLength()
	}
	return typ.MaxCharacterLength()
}

func membersBeyond(of, other membered) []string {
	return slices.DeleteFunc(slices.Clone(of.Values()), func(m string) bool { return slices.Contains(other.Values(), m) })
}

// Recollated gives a column as CONVERT TO CHARACTER SET would leave it, with the collation of another. It gives the column
// itself unless both have characters and that succeeds.
func (c *Column) Recollated(like *Column) *Column {
	own, wanted := c.CharacterCollation(), like.CharacterCollation()
	if own == wanted || own == sql.Collation_Unspecified || wanted == sql.Collation_Unspecified {
		return c
	}
	typ, err := coerce.WithCollation(c.Codec.Type, wanted)
	if err != nil {
		return c
	}
	converted, stored := *c, *c.Column
	converted.Column, converted.Codec.Type, stored.SQLType = &stored, typ, typeString(typ)
	return &converted
}

// CharacterCollation is unspecified except for a text, an ENUM or a SET.
func (c *Column) CharacterCollation() sql.CollationID {
	if typ, ok := c.Codec.Type.(sql.TypeWithCollation); ok && typ.Collation() != sql.Collation_binary {
		return typ.Collation()
	}
	return sql.Collation_Unspecified
}

// JoinWidenings gives the column whose type serves for two widenings of base: the wider one, or ours with the members
// of both. One of them may also have changed its collation.
func JoinWidenings(base, ours, theirs *Column) (_ serial.Column, ok bool) {
	if was := base.CharacterCollation(); ours.CharacterCollation() == was {
		ours = ours.Recollated(theirs)
	} else if theirs.CharacterCollation() == was {
		theirs = theirs.Recollated(ours)
	}
	base = base.Recollated(ours)
	holds := func(to, from *Column) bool { return to.Bounds == from.Bounds && Holds(to.Codec.Type, from.Codec.Type) }
	joined := *ours.Column
	own, hasMembers := ours.Codec.Type.(membered)
	switch {
	case !holds(ours, base) || !holds(theirs, base):
		return joined, false
	case holds(ours, theirs):
		return joined, true
	case holds(theirs, ours):
		return *theirs.Column, true
	case !hasMembers:
		return joined, false
	}
	members := slices.Concat(own.Values(), membersBeyond(theirs.Codec.Type.(membered), own))
	var typ sql.Type
	var err error
	if types.IsEnum(ours.Codec.Type) {
		typ, err = types.CreateEnumType(members, own.Collation())
	} else {
		typ, err = types.CreateSetType(members, own.Collation())
	}
	if err == nil {
		joined.SQLType = typeString(typ)
	}
	return joined, err == nil
}
