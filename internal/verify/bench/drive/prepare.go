package drive

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// Exec runs statements at the primary, in one session.
func (t Target) Exec(ctx context.Context, statements ...string) error {
	c := t.writer()
	defer c.close()
	return c.exec(ctx, statements...)
}

// LoadAtlas creates the database, fills its tables and makes their history. It tags the result as the branches' base.
func (t Target) LoadAtlas(ctx context.Context, catalog workload.Catalog) error {
	c := t.writer()
	defer c.close()
	c.database, c.uploads = "", true
	if err := c.exec(ctx, "CREATE DATABASE "+workload.Database, "USE "+workload.Database); err != nil {
		return fmt.Errorf("%w; if an interrupted run left that database, drop it or use a new --dir", err)
	}
	for _, table := range mapdata.Tables() {
		if err := c.load(ctx, catalog.Atlas, table, table.String()); err != nil {
			return err
		}
	}
	if err := c.exec(ctx, mapdata.CreateIndex); err != nil {
		return err
	}
	if !t.Dolt { // which lacks the function that a window asks by
		if err := c.exec(ctx, mapdata.CreateStreets); err != nil {
			return err
		}
		if err := c.upload(ctx, catalog.Streets(), mapdata.LoadStreets); err != nil {
			return err
		}
	}
	for statement := range catalog.Past() {
		if err := c.exec(ctx, statement); err != nil {
			return err
		}
	}
	return c.exec(ctx, "CALL dolt_tag('"+workload.BaseTag+"')")
}

func (c *conn) load(ctx context.Context, atlas mapdata.Atlas, table mapdata.Table, name string) error {
	if err := c.exec(ctx, table.Create(name)); err != nil {
		return err
	}
	return c.upload(ctx, atlas.Reader(table), name)
}

func (c *conn) upload(ctx context.Context, rows io.Reader, table string) error {
	if c.target.Ordinary == PostgreSQL {
		return c.copyIn(ctx, rows, table)
	}
	source := rand.Text()
	mysql.RegisterReaderHandler(source, func() io.Reader { return rows })
	defer mysql.DeregisterReaderHandler(source)
	return c.exec(ctx, fmt.Sprintf("LOAD DATA LOCAL INFILE 'Reader::%s' INTO TABLE %s", source, table))
}

// BuildBranches makes each of the branches what the catalog says, over several connections.
func (t Target) BuildBranches(
	ctx context.Context, catalog workload.Catalog, branches []workload.Branch, writers int,
) error {
	return share(ctx, writers, len(branches), t.writer, func(ctx context.Context, c *conn, i int) error {
		return c.write(ctx, catalog.Build(branches[i])...)
	})
}

// share hands out the jobs from 0 to count, in order, to workers that have a connection each.
func share(
	ctx context.Context, workers, count int, connect func() *conn, do func(context.Context, *conn, int) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range min(workers, count) {
		group.Go(func() error {
			c := connect()
			defer c.close()
			for i := int(taken.Add(1)) - 1; i < count; i = int(taken.Add(1)) - 1 {
				if err := do(ctx, c, i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

const (
	importBranch = "import"
	importTable  = "survey"
	resetImport  = "CALL dolt_branch('-f', '" + importBranch + "', '" + workload.BaseTag + "')"
)

// Import loads the roads of another atlas, in one commit on a branch of its own.
func (t Target) Import(ctx context.Context, atlas mapdata.Atlas) error {
	c := t.writer()
	defer c.close()
	c.uploads = true
	if err := c.exec(ctx, resetImport, "USE `"+workload.Database+"/"+importBranch+"`"); err != nil {
		return err
	}
	return c.load(ctx, atlas, mapdata.Roads, importTable)
}

// CheckImport waits until every replica gives the right last row of an import.
func (t Target) CheckImport(ctx context.Context, atlas mapdata.Atlas) error {
	last := atlas.Rows(mapdata.Roads) - 1
	statement := fmt.Sprintf("SELECT * FROM %s AS OF '%s' WHERE id = %d", importTable, importBranch, last)
	want := string(atlas.AppendRow(nil, mapdata.Roads, last, 0))
	return t.onReplicas(ctx, func(ctx context.Context, c *conn, _ int) error {
		return persist(ctx, func() error {
			got, err := c.query(ctx, statement)
			if err == nil && string(got) != want {
				return fmt.Errorf("%s: %s: got %q, want %q", c.server.Name, statement, got, want)
			}
			return err
		})
	})
}

// Position returns the position of the primary's log, or 0 for another database.
func (t Target) Position(ctx context.Context) (uint64, error) {
	if t.Dolt || t.Ordinary != "" {
		return 0, nil
	}
	c := t.writer()
	defer c.close()
	return number(c.ask(ctx, "SELECT relaychain_position()"))
}

// CatchUp waits until every replica answers a read at the primary's present position, and has all its data.
func (t Target) CatchUp(ctx context.Context) error {
	if t.Ordinary != "" {
		return t.catchUpOrdinary(ctx)
	}
	position, err := t.Position(ctx)
	if err != nil {
		return err
	}
	return t.onReplicas(ctx, func(ctx context.Context, c *conn, _ int) error {
		if err := c.reach(ctx, position); err != nil {
			return err
		}
		return t.AwaitWhole(ctx, c.server, position)
	})
}

// AwaitWhole waits until a replica has all the data that it keeps of a position.
func (t Target) AwaitWhole(ctx context.Context, replica Server, position uint64) error {
	if t.WaitWhole == nil {
		return nil
	}
	return t.WaitWhole(ctx, replica.Name, position)
}

func (c *conn) reach(ctx context.Context, position uint64) error {
	return persist(ctx, func() error {
		_, err := c.read(ctx, workload.Catalog{}, workload.Query{Shape: workload.Point}, position)
		return err
	})
}

// onReplicas runs do for all replicas at once.
func (t Target) onReplicas(ctx context.Context, do func(ctx context.Context, c *conn, replica int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, server := range t.Replicas {
		group.Go(func() error {
			c := t.reader(server)
			defer c.close()
			return do(ctx, c, i)
		})
	}
	return group.Wait()
}
