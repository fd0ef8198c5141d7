package wire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	querypb "github.com/dolthub/vitess/go/vt/proto/query"
	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/disk"
)

// cursorMemory is how much of a cursor's rows may stay in memory. More go to a temporary file.
const cursorMemory = 16 << 10

// Cursor holds a whole result until the client has fetched it. As in MySQL, the statement is over by then, so the
// cursor outlasts other statements and the end of its transaction.
type Cursor struct {
	// Each row is kept as its size and its packet, in memory or else in file.
	memory bytes.Buffer
	file   *os.File
	stored *bufio.Reader
	rows   int
	// space is shared by a server's cursors, and this one has taken size bytes of it.
	space *CursorSpace
	size  int64
}

// ErrCursorSpace is for a cursor that finds no room.
var ErrCursorSpace = mysql.NewSQLError(mysql.ERRecordFileFull, mysql.SSUnknownSQLState,
	"the node's open cursors hold too many rows; read the result without a cursor, or close other cursors")

// CursorSpace is where a server's cursors keep their rows.
type CursorSpace struct {
	disk disk.FS
	dir  string
	free *semaphore.Weighted
}

// NewCursorSpace allows size bytes in files under dir. An empty dir is the system's for temporary files.
func NewCursorSpace(dir string, size int64) *CursorSpace {
	return &CursorSpace{disk.System, dir, semaphore.NewWeighted(size)}
}

// Open returns an empty cursor, which must be closed.
func (s *CursorSpace) Open() *Cursor { return &Cursor{space: s} }

// Add keeps the rows of a batch.
func (k *Cursor) Add(batch *sqltypes.Result) error {
	var row payload
	for _, values := range batch.Rows {
		if err := row.reset().binaryRow(batch.Fields, values); err != nil {
			return err
		}
		header := binary.AppendUvarint(nil, uint64(row.size()))
		size := int64(len(header) + row.size())
		if !k.space.free.TryAcquire(size) {
			return ErrCursorSpace
		}
		k.size += size
		k.rows++
		k.memory.Write(header)
		row.writeTo(&k.memory)
	}
	if k.size <= cursorMemory {
		return nil
	}
	if disk.CheckScratch(k.space.disk, k.space.dir, int64(k.memory.Len())) != nil {
		return ErrCursorSpace
	}
	if err := k.spill(); disk.LacksRoom(err) {
		return ErrCursorSpace
	} else if err != nil {
		return fmt.Errorf("cannot keep the cursor's rows in a temporary file: %w", err)
	}
	return nil
}

func (k *Cursor) spill() (err error) {
	if k.file == nil {
		if k.file, err = atomicfile.Anonymous(k.space.dir); err != nil {
			return err
		}
	}
	file, rows := k.file, k.memory
	err = disk.OnScratch(func() error {
		_, err := rows.WriteTo(file)
		return err
	})
	k.memory = bytes.Buffer{}
	return err
}

// Close frees the rows.
func (k *Cursor) Close() {
	k.space.free.Release(k.size)
	if k.file != nil {
		disk.CloseScratch(k.file)
	}
}

// WriteCursor answers COM_STMT_EXECUTE with the columns alone, which tells the client to fetch the rows.
func (c *Conn) WriteCursor(fields []*querypb.Field, warnings uint16) {
	c.send(c.compose().lengthEncoded(uint64(len(fields))))
	for _, field := range fields {
		c.send(c.define(field))
	}
	c.writeEnd(c.Status|mysql.ServerCursorExists, warnings)
}

// WriteFetched answers COM_STMT_FETCH with up to count rows. As in MySQL, the cursor is exhausted once a fetch has
// asked for more than it had.
func (c *Conn) WriteFetched(k *Cursor, count uint32) (exhausted bool) {
	if k.stored == nil && k.file != nil {
		k.stored = bufio.NewReader(io.NewSectionReader(k.file, 0, k.size))
	} else if k.stored == nil {
		k.stored = bufio.NewReader(&k.memory)
	}
	for ; count > 0 && k.rows > 0 && c.failure == nil; count, k.rows = count-1, k.rows-1 {
		size, err := binary.ReadUvarint(k.stored)
		if err == nil {
			c.beginPacket(int(size))
			err = copyBuffered(packetBody{c}, k.stored, int(size))
		}
		c.failure = errors.Join(c.failure, err) // half a packet cannot be taken back
	}
	if count > 0 {
		c.writeEnd(c.Status|mysql.ServerCursorLastRowSent, 0)
	} else {
		c.writeEnd(c.Status|mysql.ServerCursorExists, 0)
	}
	return count > 0
}

// copyBuffered is io.CopyN without a buffer of its own for each row.
func copyBuffered(to io.Writer, from *bufio.Reader, size int) error {
	for size > 0 {
		piece, err := from.Peek(min(size, from.Size()))
		if err != nil {
			return err
		}
		if _, err := to.Write(piece); err != nil {
			return err
		}
		_, _ = from.Discard(len(piece))
		size -= len(piece)
	}
	return nil
}
