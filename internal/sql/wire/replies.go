package wire

import (
	"cmp"
	"strconv"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
)

const (
	// maxMessage bounds an error's text, which may quote a value of any size.
	maxMessage      = 4 << 10
	binaryCollation = 63
)

// WriteOK answers a command that has no rows.
func (c *Conn) WriteOK(result *sqltypes.Result, warnings uint16) {
	p := c.compose().byte(mysql.OKPacket).lengthEncoded(result.RowsAffected).lengthEncoded(result.InsertID).
		uint16(c.Status).uint16(warnings)
	if result.Info != "" {
		p.countedText(result.Info)
	}
	c.send(p)
}

// WriteError answers a command that failed. It may also take the place of a row, and then ends the result.
func (c *Conn) WriteError(err *mysql.SQLError) {
	state := err.State
	if len(state) != len(mysql.SSUnknownSQLState) {
		state = mysql.SSUnknownSQLState
	}
	message := err.Message[:min(len(err.Message), maxMessage)]
	c.send(c.compose().byte(mysql.ErrPacket).uint16(uint16(err.Num)).byte('#').text(state).text(message))
}

// WriteText answers a command whose answer is only a text.
func (c *Conn) WriteText(text string) { c.send(c.compose().text(text)) }

// WriteEnd ends the rows of a result.
func (c *Conn) WriteEnd(warnings uint16) { c.writeEnd(c.Status, warnings) }

func (c *Conn) writeEnd(status, warnings uint16) {
	p := c.compose().byte(mysql.EOFPacket)
	if c.Has(mysql.CapabilityClientDeprecateEOF) {
		c.send(p.zeros(2).uint16(status).uint16(warnings))
	} else {
		c.send(p.uint16(warnings).uint16(status))
	}
}

// WriteColumns begins a result.
func (c *Conn) WriteColumns(fields []*querypb.Field) {
	c.send(c.compose().lengthEncoded(uint64(len(fields))))
	c.writeDefinitions(fields)
}

func (c *Conn) writeDefinitions(fields []*querypb.Field) {
	for _, field := range fields {
		c.send(c.define(field))
	}
	if len(fields) > 0 && !c.Has(mysql.CapabilityClientDeprecateEOF) {
		c.WriteEnd(0)
	}
}

func (c *Conn) define(field *querypb.Field) *payload {
	const fixedPart = 12
	code, typeFlags := sqltypes.TypeToMySQL(field.Type)
	return c.compose().countedText("def").countedText(field.Database).
		countedText(field.Table).countedText(field.OrgTable).countedText(field.Name).countedText(field.OrgName).
		byte(fixedPart).uint16(cmp.Or(uint16(field.Charset), binaryCollation)).uint32(field.ColumnLength).
		byte(byte(code)).uint16(uint16(field.Flags) | uint16(typeFlags)).byte(byte(field.Decimals)).zeros(2)
}

// WriteFieldList answers COM_FIELD_LIST. It gives no column's default.
func (c *Conn) WriteFieldList(fields []*querypb.Field) {
	for _, field := range fields {
		c.send(c.define(field).countedText(""))
	}
	c.WriteEnd(0)
}

// WritePrepared answers COM_STMT_PREPARE.
func (c *Conn) WritePrepared(id uint32, parameters, fields []*querypb.Field) {
	c.send(c.compose().byte(mysql.OKPacket).uint32(id).uint16(uint16(len(fields))).uint16(uint16(len(parameters))).zeros(3))
	c.writeDefinitions(parameters)
	c.writeDefinitions(fields)
}

// WriteTextRows sends rows in answer to COM_QUERY.
func (c *Conn) WriteTextRows(batch *sqltypes.Result) error {
	for _, row := range batch.Rows {
		p := c.compose()
		for i, value := range row {
			if value.IsNull() {
				p.byte(nullValue)
			} else if value.IsFloat() {
				p.countedBytes(withDecimals(value, batch.Fields[i].Decimals))
			} else {
				p.countedBytes(value.Raw())
			}
		}
		c.send(p)
	}
	return c.failure
}

// withDecimals spells a float with the places of its column, if that has a fixed number. A binary row has all its digits.
func withDecimals(float sqltypes.Value, decimals uint32) []byte {
	const mostDecimals = 30
	if decimals > mostDecimals {
		return float.Raw()
	}
	bits := 64
	if float.Type() == sqltypes.Float32 {
		bits = 32
	}
	f, err := strconv.ParseFloat(float.ToString(), bits)
	if err != nil {
		return float.Raw()
	}
	return strconv.AppendFloat(nil, f, 'f', int(decimals), 64)
}

// WriteBinaryRows sends rows in answer to COM_STMT_EXECUTE.
func (c *Conn) WriteBinaryRows(batch *sqltypes.Result) error {
	for _, row := range batch.Rows {
		p := c.compose()
		if err := p.binaryRow(batch.Fields, row); err != nil {
			return err
		}
		c.send(p)
	}
	return c.failure
}
