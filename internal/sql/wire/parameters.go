package wire

import (
	"bytes"
	"fmt"
	"math"
	"regexp"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
)

// MySQL's codes for the types of parameters that are not plain text.
const (
	typeOldDecimal = 0
	typeTiny       = 1
	typeShort      = 2
	typeLong       = 3
	typeFloat      = 4
	typeDouble     = 5
	typeNull       = 6
	typeTimestamp  = 7
	typeLongLong   = 8
	typeInt24      = 9
	typeDate       = 10
	typeTime       = 11
	typeDatetime   = 12
	typeYear       = 13
	typeBit        = 16
	typeDecimal    = 246
	typeTinyBlob   = 249
	typeMediumBlob = 250
	typeLongBlob   = 251
	typeBlob       = 252
	typeGeometry   = 255

	unsignedFlag = 0x80
	cursorFlag   = 0x01
)

var decimalText = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)

func wrongArguments(cause string) error {
	return mysql.NewSQLError(mysql.ERWrongArguments, mysql.SSUnknownSQLState,
		"the parameters cannot be read: %s", cause)
}

// Parameters is what the protocol makes a server remember of a prepared statement's parameters.
type Parameters struct {
	Count int
	// types has a code and a flag for each parameter. A client need send them only when they change.
	types []byte
	// long has the values that were sent ahead in pieces, by their index.
	long      map[uint16][]byte
	longBytes int
}

// AddPiece takes what follows the statement's number in COM_STMT_SEND_LONG_DATA.
func (ps *Parameters) AddPiece(p *Parser) error {
	index, piece := p.Uint16(), p.Rest()
	if p.Err() != nil || int(index) >= ps.Count {
		return wrongArguments("a piece was sent for a parameter that does not exist")
	}
	if ps.long == nil {
		ps.long = make(map[uint16][]byte)
	}
	ps.long[index] = append(ps.long[index], piece...)
	ps.longBytes += len(piece)
	return nil
}

// PieceBytes is the size of the pieces that wait for the next execution.
func (ps *Parameters) PieceBytes() int { return ps.longBytes }

// DropPieces forgets them.
func (ps *Parameters) DropPieces() { ps.long, ps.longBytes = nil, 0 }

// Bind takes what follows the statement's number in COM_STMT_EXECUTE. Texts come out as VarChar, and bytes that have no
// character set as VarBinary.
func (ps *Parameters) Bind(p *Parser) (values []sqltypes.Value, wantsCursor bool, err error) {
	wantsCursor = p.Byte()&cursorFlag != 0
	p.Uint32() // the number of iterations is always 1
	if ps.Count == 0 {
		return nil, wantsCursor, p.Err()
	}
	nulls := p.take(uint64(ps.Count+7) / 8)
	if p.Byte() != 0 {
		ps.types = append(ps.types[:0], p.take(2*uint64(ps.Count))...)
	}
	if p.Err() != nil || len(ps.types) == 0 {
		return nil, false, ErrMalformed
	}
	values = make([]sqltypes.Value, ps.Count)
	for i := range values {
		code, unsigned := ps.types[2*i], ps.types[2*i+1]&unsignedFlag != 0
		if long, sentAhead := ps.long[uint16(i)]; sentAhead {
			values[i], err = stringValue(code, long)
		} else if nulls[i/8]&(1<<(i%8)) == 0 {
			values[i], err = p.value(code, unsigned)
		}
		if err != nil {
			return nil, false, err
		}
	}
	return values, wantsCursor, p.Err()
}

func (p *Parser) value(code byte, unsigned bool) (sqltypes.Value, error) {
	switch code {
	case typeNull:
		return sqltypes.NULL, nil
	case typeTiny:
		return p.integer(1, unsigned), nil
	case typeShort, typeYear:
		return p.integer(2, unsigned), nil
	case typeLong, typeInt24:
		return p.integer(4, unsigned), nil
	case typeLongLong:
		return p.integer(8, unsigned), nil
	case typeFloat:
		return floatValue(float64(math.Float32frombits(p.Uint32())))
	case typeDouble:
		return floatValue(math.Float64frombits(p.fixed(8)))
	case typeDate, typeDatetime, typeTimestamp:
		return dateValue(NewParser(p.counted()), code != typeDate)
	case typeTime:
		return timeValue(NewParser(p.counted()))
	}
	return stringValue(code, bytes.Clone(p.counted()))
}

func (p *Parser) integer(size int, unsigned bool) sqltypes.Value {
	n, unused := p.fixed(size), 64-8*size
	if unsigned {
		return sqltypes.NewUint64(n)
	}
	return sqltypes.NewInt64(int64(n<<unused) >> unused)
}

func floatValue(f float64) (sqltypes.Value, error) {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return sqltypes.NULL, wrongArguments(fmt.Sprintf("SQL has no number %v", f))
	}
	return sqltypes.NewFloat64(f), nil
}

func stringValue(code byte, text []byte) (sqltypes.Value, error) {
	switch code {
	case typeOldDecimal, typeDecimal:
		if !decimalText.Match(text) {
			return sqltypes.NULL, wrongArguments(fmt.Sprintf("%.40q is not a decimal number", text))
		}
		return sqltypes.MakeTrusted(sqltypes.Decimal, text), nil
	case typeTinyBlob, typeMediumBlob, typeLongBlob, typeBlob, typeBit, typeGeometry:
		return sqltypes.MakeTrusted(sqltypes.VarBinary, text), nil
	}
	return sqltypes.MakeTrusted(sqltypes.VarChar, text), nil
}

// dateValue and timeValue rely on the parser's zeros for the parts that the client left out.
func dateValue(p Parser, withTime bool) (sqltypes.Value, error) {
	text := fmt.Appendf(nil, "%04d-%02d-%02d", p.Uint16(), p.Byte(), p.Byte())
	if !withTime {
		return sqltypes.MakeTrusted(sqltypes.Date, text), nil
	}
	text = fmt.Appendf(text, " %02d:%02d:%02d", p.Byte(), p.Byte(), p.Byte())
	return withFraction(sqltypes.Datetime, text, p.Uint32())
}

func timeValue(p Parser) (sqltypes.Value, error) {
	var text []byte
	if p.Byte() != 0 {
		text = append(text, '-')
	}
	hours := 24*p.fixed(4) + p.fixed(1)
	return withFraction(sqltypes.Time, fmt.Appendf(text, "%02d:%02d:%02d", hours, p.Byte(), p.Byte()), p.Uint32())
}

func withFraction(typ querypb.Type, text []byte, microseconds uint32) (sqltypes.Value, error) {
	if microseconds >= 1e6 {
		return sqltypes.NULL, wrongArguments(fmt.Sprintf("%s has %d microseconds", text, microseconds))
	}
	if microseconds > 0 {
		text = fmt.Appendf(text, ".%06d", microseconds)
	}
	return sqltypes.MakeTrusted(typ, text), nil
}
