package drive

import (
	"bufio"
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// Ordinary names a database that has no branches. It can run the transactions of one workload.Editor, and no Plan.
type Ordinary string

// The ordinary databases.
const (
	PostgreSQL Ordinary = "postgresql"
	MariaDB    Ordinary = "mariadb"
)

// lastWrite asks for the position of the session's last commit. PostgreSQL has no read that waits, so it needs none.
func (o Ordinary) lastWrite() string {
	return map[Ordinary]string{
		"": "SELECT @@relaychain_last_write", MariaDB: "SELECT SUBSTRING_INDEX(@@last_gtid, '-', -1)",
	}[o]
}

// waitFor is the text that makes the read after it wait for a position.
func (o Ordinary) waitFor(position uint64) string {
	switch o {
	case PostgreSQL:
		return ""
	case MariaDB:
		return fmt.Sprintf("DO MASTER_GTID_WAIT('0-1-%d'); ", position)
	}
	return fmt.Sprintf("SET @@relaychain_min_position = %d; ", position)
}

// poll asks until the answer is right, or until Patience is spent, and returns the last answer.
func (c *conn) poll(ctx context.Context, statement string, right func([]byte) bool) (answer []byte, err error) {
	for began := time.Now(); ; {
		answer, err = c.query(ctx, statement)
		waited := time.Since(began)
		if err == nil && right(answer) || waited > Patience ||
			!parallel.Sleep(ctx, max(100*time.Microsecond, waited/50)) {
			return answer, err
		}
	}
}

// LoadOrdinary is LoadAtlas for an Ordinary database.
func (t Target) LoadOrdinary(ctx context.Context, atlas mapdata.Atlas) error {
	c := t.writer()
	defer c.close()
	c.database, c.uploads = "", true
	if err := c.openOnceStarted(ctx); err != nil {
		return err
	}
	if t.Ordinary == MariaDB {
		if err := c.exec(ctx, "CREATE DATABASE "+workload.Database, "USE "+workload.Database); err != nil {
			return err
		}
	}
	if err := c.exec(ctx, "BEGIN"); err != nil {
		return err
	}
	for _, table := range mapdata.Tables() {
		if err := c.load(ctx, atlas, table, table.String()); err != nil {
			return err
		}
	}
	return c.exec(ctx, mapdata.CreateIndex, "CREATE TABLE marks (id BIGINT PRIMARY KEY)", "COMMIT")
}

// catchUpOrdinary writes a new row, and waits for it on every replica.
func (t Target) catchUpOrdinary(ctx context.Context) error {
	mark := time.Now().UnixNano()
	if err := t.Exec(ctx, fmt.Sprintf("INSERT INTO marks VALUES (%d)", mark)); err != nil {
		return err
	}
	return t.onReplicas(ctx, func(ctx context.Context, c *conn, _ int) error {
		statement := fmt.Sprint("SELECT id FROM marks WHERE id = ", mark)
		answer, err := c.poll(ctx, statement, func(row []byte) bool { return len(row) > 0 })
		if err == nil && len(answer) == 0 {
			return fmt.Errorf("%s did not catch up", c.server.Name)
		}
		return err
	})
}

// copyIn is PostgreSQL's LOAD DATA, which takes the same text. The session must be in a transaction.
func (c *conn) copyIn(ctx context.Context, rows io.Reader, table string) error {
	statement, err := c.session.Prepare("COPY " + table + " FROM STDIN")
	if err != nil {
		return err
	}
	sink := statement.(interface {
		CopyData(ctx context.Context, line string) (driver.Result, error)
	})
	// Watching ctx for each line would cost a goroutine, and the socket closes with it anyway.
	unwatched, lines := context.WithoutCancel(ctx), bufio.NewScanner(rows)
	for err == nil && lines.Scan() {
		_, err = sink.CopyData(unwatched, lines.Text())
	}
	return errors.Join(err, lines.Err(), statement.Close())
}
