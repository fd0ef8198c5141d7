package coerce

import (
	"context"
	"errors"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// singleByteText is a text in a character set such as latin1. The engine measures such a text by its bytes, although
// it holds every text in UTF-8, where a letter with an accent has two. This type counts the characters.
type singleByteText struct{ types.StringType }

// The engine's IsText sees through no other kind of wrapper.
var _ sql.SystemVariableType = singleByteText{}

// CountingCharacters returns the type that a column needs for its length to be MySQL's.
func CountingCharacters(typ sql.Type) sql.Type {
	text, ok := typ.(types.StringType)
	if !ok || IsBinary(typ) || text.CharacterSet() == sql.CharacterSet_ascii {
		return typ
	}
	// A new column without a collation is yet to get its table's.
	if text.CharacterSet().MaxLength() == 1 || text.Collation() == sql.Collation_Unspecified {
		return singleByteText{text}
	}
	return typ
}

// EngineText undoes CountingCharacters, and reports whether the type is one of the engine's texts.
func EngineText(typ sql.Type) (types.StringType, bool) {
	if text, ok := typ.(singleByteText); ok {
		return text.StringType, true
	}
	text, ok := typ.(types.StringType)
	return text, ok
}

func (t singleByteText) Convert(ctx context.Context, value any) (any, sql.ConvertInRange, error) {
	converted, inRange, err := t.StringType.Convert(ctx, value)
	if types.ErrLengthBeyondLimit.Is(err) {
		text, textErr := types.ConvertToString(ctx, value, types.LongText, nil)
		if textErr == nil && int64(utf8.RuneCountInString(text)) <= t.MaxCharacterLength() {
			return text, sql.InRange, nil
		}
	}
	return converted, inRange, err
}

func (t singleByteText) WithNewCollation(collation sql.CollationID) (sql.Type, error) {
	typ, err := t.StringType.WithNewCollation(collation)
	return CountingCharacters(typ), err
}

func (t singleByteText) Equals(other sql.Type) bool {
	text, ok := EngineText(other)
	return ok && t.StringType.Equals(text)
}

func (t singleByteText) UnderlyingType() sql.Type      { return t.StringType }
func (singleByteText) EncodeValue(any) (string, error) { return "", errors.ErrUnsupported }
func (singleByteText) DecodeValue(string) (any, error) { return nil, errors.ErrUnsupported }
