package drive

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/verify/bench/changeset"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// Dialect is the one that the target's servers speak.
func (t Target) Dialect() changeset.Dialect {
	if t.Ordinary == PostgreSQL {
		return changeset.PostgreSQL
	}
	return changeset.MySQL
}

// LoadWorld puts all the changesets' branches at the world. A tag keeps that for later runs.
func (t Target) LoadWorld(ctx context.Context, world changeset.World) error {
	c := t.writer()
	defer c.close()
	c.uploads = true
	load := func() error {
		for statement := range world.Load(t.Dialect()) {
			if err := c.exec(ctx, statement); err != nil {
				return err
			}
		}
		return nil
	}
	if t.Ordinary == PostgreSQL {
		if err := c.enablePostGIS(ctx); err != nil {
			return err
		}
		if err := load(); err != nil {
			return err
		}
		return c.exec(ctx, "VACUUM ANALYZE")
	}
	tag := fmt.Sprint("map-of-", world.Nodes)
	reset := func(branch, to string) string { return fmt.Sprintf("CALL dolt_branch('-f', '%s', '%s')", branch, to) }
	tags, err := number(c.query(ctx, "SELECT COUNT(*) FROM dolt_tags WHERE tag_name = '"+tag+"'"))
	if err != nil {
		return err
	}
	if tags == 0 {
		use := "USE `" + workload.Database + "/" + changeset.Trunk + "`"
		if err := c.exec(ctx, reset(changeset.Trunk, workload.BaseTag), use); err != nil {
			return err
		}
		if err := load(); err != nil {
			return err
		}
		if err := c.exec(ctx, "CALL dolt_tag('"+tag+"')", "USE "+workload.Database); err != nil {
			return err
		}
	}
	for _, branch := range changeset.Branches() {
		if err := c.exec(ctx, reset(branch, tag)); err != nil {
			return err
		}
	}
	return nil
}

// Browse has readers look at the map on every replica, open loop, and returns the times of their queries.
func (t Target) Browse(ctx context.Context, plan *changeset.Plan, load Load) (Percentiles, error) {
	var times tally
	var group errgroup.Group
	readers, start := load.Readers*len(t.Replicas), time.Now().Add(load.Warmup)
	for reader := 0; reader < readers && load.QueryRate > 0; reader++ {
		group.Go(func() error {
			c, dice := t.reader(t.Replicas[reader%len(t.Replicas)]), rand.New(rand.NewPCG(plan.Seed, uint64(reader)+1))
			defer c.close()
			for due := time.Now(); ; {
				due = due.Add(time.Duration(dice.ExpFloat64() * float64(time.Second) * float64(readers) / load.QueryRate))
				if max(due.Sub(start), time.Since(start)) > load.Duration || !parallel.Sleep(ctx, time.Until(due)) {
					return ctx.Err()
				}
				view := plan.Look(dice)
				answer, err := c.query(ctx, view.SQL(t.qualifier(view.Branch)))
				if err != nil {
					t.Found.refusedRead(err)
					continue
				}
				if due.After(start) {
					times.record(quietQuery, time.Since(due))
				}
				c.note(view.Check(answer))
			}
		})
	}
	err := group.Wait()
	return times.percentiles(quietQuery), err
}
