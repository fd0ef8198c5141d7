package server

import (
	"math"
	"strconv"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/sql/engine"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/wire"
)

const (
	maxPreparedStatements = 16382
	maxPreparedText       = 1 << 20
	// maxCursors is for each connection, and maxCursorBytes for all of a node's together.
	maxCursors     = 64
	maxCursorBytes = 4 << 30

	erUnknownStatement = 1243
	erManyPlaceholders = 1390
	erNoOpenCursor     = 1421
	erMaxPreparedStmts = 1461
)

// prepared is a statement of the binary protocol.
type prepared struct {
	engine.Statement
	recoded    bool
	parameters wire.Parameters
	// failure comes from a piece of a parameter. Such a command has no answer, so the next execution reports it.
	failure error
	cursor  *wire.Cursor
	// cursorRights are the user's from when the cursor was opened.
	cursorRights *access.Rights
}

// preparedStatements are those of one connection. The zero value has none.
type preparedStatements struct {
	byID   map[uint32]*prepared
	lastID uint32
	// These are sums over the statements.
	textBytes, pieceBytes, cursors int
}

func (ps *preparedStatements) find(id uint32) (*prepared, error) {
	statement := ps.byID[id]
	if statement == nil {
		return nil, mysql.NewSQLError(erUnknownStatement, "", "this connection has no prepared statement %d", id)
	}
	return statement, nil
}

func (ps *preparedStatements) add(statement *prepared) (id uint32, err error) {
	if len(ps.byID) >= maxPreparedStatements || ps.textBytes+len(statement.Text) > engine.MaxPreparedBytes {
		return 0, mysql.NewSQLError(erMaxPreparedStmts, "",
			"a connection may hold %d prepared statements, with %d bytes together",
			maxPreparedStatements, engine.MaxPreparedBytes)
	}
	if err := memory.CheckKeeping(int64(ps.textBytes+len(statement.Text)) * limits.Expansion); err != nil {
		return 0, err
	}
	if ps.byID == nil {
		ps.byID = make(map[uint32]*prepared)
	}
	ps.lastID++
	ps.byID[ps.lastID] = statement
	ps.textBytes += len(statement.Text)
	return ps.lastID, nil
}

// reset drops what a statement keeps from one command to the next.
func (ps *preparedStatements) reset(id uint32) error {
	statement, err := ps.find(id)
	if err == nil {
		ps.dropPieces(statement)
		ps.closeCursor(statement)
	}
	return err
}

func (ps *preparedStatements) dropPieces(statement *prepared) {
	ps.pieceBytes -= statement.parameters.PieceBytes()
	statement.parameters.DropPieces()
	statement.failure = nil
}

func (ps *preparedStatements) closeCursor(statement *prepared) {
	if statement.cursor != nil {
		statement.cursor.Close()
		statement.cursor = nil
		ps.cursors--
	}
}

func (ps *preparedStatements) close(id uint32) {
	if ps.reset(id) == nil {
		ps.textBytes -= len(ps.byID[id].Text)
		delete(ps.byID, id)
	}
}

func (ps *preparedStatements) closeAll() {
	for id := range ps.byID {
		ps.close(id)
	}
}

func (c *client) prepare(text string) error {
	if len(text) > maxPreparedText {
		return mysql.NewSQLError(mysql.ERNetPacketTooLarge, "",
			"the text of a prepared statement may have %d bytes", maxPreparedText)
	}
	text, recoded := c.session.Recoder().FromClient(text)
	if recoded {
		if err := c.session.CheckIntroduced(text); err != nil {
			return err
		}
	}
	statement, err := c.session.ParseToPrepare(text)
	if err != nil {
		return err
	}
	count, err := c.session.CountPlaceholders(statement)
	if err != nil {
		return err
	}
	if count > math.MaxUint16 {
		return mysql.NewSQLError(erManyPlaceholders, "", "a statement may have %d placeholders", math.MaxUint16)
	}
	described, err := c.session.Describe(c.ctx, statement)
	if err != nil {
		return err
	}
	id, err := c.prepared.add(&prepared{
		Statement: statement, recoded: recoded, parameters: wire.Parameters{Count: count},
	})
	if err != nil {
		return err
	}
	c.setStatus(false)
	c.conn.WritePrepared(id, described.Parameters(count), c.session.Recoder().FieldsForClient(described.Fields))
	return nil
}

func (c *client) addPiece(p *wire.Parser) {
	statement, err := c.prepared.find(p.Uint32())
	if err != nil || statement.failure != nil {
		return
	}
	before := statement.parameters.PieceBytes()
	statement.failure = statement.parameters.AddPiece(p)
	c.prepared.pieceBytes += statement.parameters.PieceBytes() - before
	if c.prepared.pieceBytes > c.server.options.Limits.MaxPacket {
		c.prepared.dropPieces(statement)
		statement.failure = c.tooLarge()
	} else if err := memory.CheckKeeping(int64(c.prepared.pieceBytes)); err != nil {
		c.prepared.dropPieces(statement)
		statement.failure = err
	}
}

// refuseUnread takes the first bytes of a command that was skipped for its size. An error must not answer a command
// that has no answer: the client would take it for that of the next, and so on for ever.
func (c *client) refuseUnread(p wire.Parser, why error) error {
	switch p.Byte() {
	case mysql.ComStmtSendLongData:
		if statement, err := c.prepared.find(p.Uint32()); err == nil {
			c.prepared.dropPieces(statement)
			statement.failure = why
		}
		return nil
	case mysql.ComStmtClose, mysql.ComQuit:
		c.leaving = true
		return nil
	case mysql.ComStmtExecute: // the pieces were for this execution, and must not go into the next
		_ = c.prepared.reset(p.Uint32())
	}
	return why
}

func (c *client) execute(p *wire.Parser) error {
	statement, err := c.prepared.find(p.Uint32())
	if err != nil {
		return err
	}
	c.prepared.closeCursor(statement)
	defer c.prepared.dropPieces(statement)
	if statement.failure != nil {
		return statement.failure
	}
	values, wantsCursor, err := statement.parameters.Bind(p)
	if err != nil {
		return err
	}
	r, err := c.bind(statement, values)
	if err != nil {
		return err
	}
	// MySQL too answers at once what is not a query. So no limit on cursors can fail a statement that has written.
	if wantsCursor && statement.IsQuery() {
		if c.prepared.cursors >= maxCursors {
			return mysql.NewSQLError(erMaxPreparedStmts, "", "a connection may have %d open cursors", maxCursors)
		}
		statement.cursor, statement.cursorRights = c.server.cursors.Open(), c.session.Rights()
		c.prepared.cursors++
		r.cursor = statement.cursor
	}
	defer c.session.AsPrepared(statement.Statement)()
	if _, err = c.answer(r); err != nil {
		c.prepared.closeCursor(statement)
	}
	return err
}

func (c *client) bind(statement *prepared, values []sqltypes.Value) (request, error) {
	r := request{text: statement.Text, prepared: &statement.Statement, recoded: statement.recoded}
	r.params = make(engine.Params, len(values))
	size := len(r.text)
	for i, value := range values {
		size += value.Len()
		if value.Type() == sqltypes.VarChar {
			if text, recoded := c.session.Recoder().FromClient(value.ToString()); recoded {
				value, r.recoded = sqltypes.NewVarChar(text), true
			}
		}
		r.params["v"+strconv.Itoa(i+1)] = sqltypes.ValueBindVariable(value)
	}
	if size > c.server.options.Limits.MaxPacket {
		return request{}, c.tooLarge()
	}
	return r, nil
}

func (c *client) fetch(id, count uint32) error {
	statement, err := c.prepared.find(id)
	if err != nil {
		return err
	}
	if statement.cursor == nil {
		return mysql.NewSQLError(erNoOpenCursor, "", "statement %d has no cursor to fetch from", id)
	}
	if err := c.session.CheckAccess(); err != nil {
		return err
	}
	if err := c.session.CheckStillReadable(statement.cursorRights); err != nil {
		c.prepared.closeCursor(statement)
		return err
	}
	c.setStatus(false)
	if exhausted := c.conn.WriteFetched(statement.cursor, count); exhausted {
		c.prepared.closeCursor(statement)
	}
	return nil
}
