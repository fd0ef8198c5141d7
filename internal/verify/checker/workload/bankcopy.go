package workload

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// copiedTables have only integers. The query for each gives its rows as the change feed does.
var copiedTables = map[string]string{
	"accounts": "'id', id, 'owner', owner, 'balance', balance",
	"counters": "'id', id, 'n', n",
	"routes":   "'id', id",
	"stops":    "'id', id, 'route', route",
}

// rowCounts says how often each row is in its table. A copy that is right has only ones.
type rowCounts map[string]int

func (c rowCounts) add(table string, row []byte, copies int) error {
	if row == nil {
		return nil
	}
	var values map[string]int64
	if err := json.Unmarshal(row, &values); err != nil {
		return fmt.Errorf("%w: %w", errWrong, err)
	}
	key := fmt.Sprint(table, values)
	c[key] += copies
	if c[key] == 0 {
		delete(c, key)
	}
	return nil
}

// bankCopy is a copy of the bank's main branch, made from the rows in the feeds of any nodes.
type bankCopy struct {
	*bank
	// rows is nil until the copy has been loaded, and again once the change feed has left it behind or was wrong.
	rows  rowCounts
	hash  string
	query httpapi.LogQuery
}

// advance applies one page of a node's feed, and compares the copy with the same commit on another node.
func (c *bankCopy) advance(ctx context.Context, distributor, source *node) {
	what := c.inspection("replayed rows", checker.FeedRows, c.opened)
	if c.rows == nil {
		_ = c.run.inspect(ctx, source, c.inspection("first rows", checker.FeedRows, c.opened), c.load)
		return
	}
	if err := c.applyPage(ctx, distributor); errors.Is(err, errWrong) {
		c.run.note(distributor, what, err)
		c.rows = nil
	}
	if c.rows == nil || c.query.Resume != "" {
		return
	}
	what.freshness = checker.Read{MinPosition: checker.Position(c.query.After)}
	err := c.run.inspect(ctx, source, what, func(s *session) error {
		want, err := c.read(s, c.hash)
		if err != nil {
			return err
		}
		return wrongUnless(maps.Equal(want, c.rows), "at %s the copy has %v, not %v", c.hash, c.rows, want)
	})
	if errors.Is(err, errWrong) {
		c.rows = nil
	}
}

func (c *bankCopy) load(s *session) error {
	c.query = httpapi.LogQuery{
		Database: c.database, Refs: []string{mainBranch}, Rows: true, Tables: slices.Collect(maps.Keys(copiedTables)),
	}
	err := s.scan("SELECT relaychain_position(), hash FROM "+c.database+".dolt_branches WHERE name = 'main'",
		&c.query.After, &c.hash)
	if err == nil {
		c.rows, err = c.read(s, c.hash)
	}
	return err
}

func (c *bankCopy) read(s *session, hash string) (rowCounts, error) {
	counts := rowCounts{}
	for table, columns := range copiedTables {
		err := s.query(func(rows *sql.Rows) error {
			var row []byte
			if err := rows.Scan(&row); err != nil {
				return err
			}
			return counts.add(table, row, 1)
		}, fmt.Sprintf("SELECT JSON_OBJECT(%s) FROM %s.%s", columns, c.at(hash), table))
		if err != nil {
			return nil, err
		}
	}
	return counts, nil
}

func (c *bankCopy) applyPage(ctx context.Context, n *node) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	page, err := n.http.Log(ctx, c.query)
	if refusal, ok := errors.AsType[*httpapi.Error](err); ok && refusal.Status == http.StatusGone {
		c.rows = nil
	}
	if err != nil {
		return err
	}
	for _, event := range page.Events {
		for _, change := range event.Changes {
			c.hash = hashText(change.New)
			for _, table := range change.Tables {
				for _, row := range table.Rows {
					err = errors.Join(err, c.rows.add(table.Name, row.Before, -1), c.rows.add(table.Name, row.After, 1))
				}
			}
		}
	}
	c.query.After, c.query.Resume = page.Next, page.Resume
	return err
}
