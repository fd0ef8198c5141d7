package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// record lets a run take up a database that earlier runs prepared and changed, even if they were interrupted.
type record struct {
	Format int           `json:"format"`
	Atlas  mapdata.Atlas `json:"atlas"`
	// History, Branches and Edited are as in workload.Catalog. A run may ask for more branches than there are.
	History  int `json:"history"`
	Branches int `json:"branches"`
	Edited   int `json:"edited"`
	// HasStreets is false for data that an older version prepared.
	HasStreets bool `json:"has_streets"`
	// Runs counts the plans made so far.
	Runs uint64 `json:"runs"`
	// Dirty lists the branches that may not be as prepared. It is saved before they are touched.
	Dirty []workload.Branch `json:"dirty"`
}

const recordFormat = 1

func (t *trial) catalog() workload.Catalog {
	return workload.Catalog{
		Atlas:   mapdata.Atlas{Seed: t.Seed, Bytes: t.Data.Bytes},
		History: t.History, Branches: t.Branches, Edited: min(t.Branches, t.EditedBranches),
	}
}

func (t *trial) recordPath() string { return filepath.Join(t.Dir, t.system+"-bench.json") }

func (t *trial) readRecord() error {
	text, err := os.ReadFile(t.recordPath())
	if errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(t.Dir, 0o750)
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &t.record); err != nil || t.record.Format != recordFormat {
		return fmt.Errorf("%s is damaged, or from another version: use a new --dir", t.recordPath())
	}
	r, want := t.record, t.catalog()
	if t.Windows > 0 && !r.HasStreets {
		return fmt.Errorf("%s was prepared without streets: use --windows 0, or a new --dir", t.recordPath())
	}
	if r.Atlas != want.Atlas || r.History != want.History || r.Branches > want.Branches ||
		r.Edited != min(want.Edited, r.Branches) {
		return fmt.Errorf("%s was prepared with --seed %d --data %d --history %d --branches %d --edited-branches %d: "+
			"use those, more branches, or a new --dir",
			t.recordPath(), r.Atlas.Seed, r.Atlas.Bytes, r.History, r.Branches, r.Edited)
	}
	return nil
}

func (t *trial) saveRecord() error {
	t.record.Format = recordFormat
	text, err := json.Marshal(t.record)
	if err != nil {
		return err
	}
	return atomicfile.Write(t.recordPath(), text, 0o644)
}

// prepare makes the primary's database what the catalog says, doing only what is still to do.
func (t *trial) prepare(ctx context.Context) error {
	target, err := t.bed.Target(ctx)
	if err != nil {
		return err
	}
	catalog := t.catalog()
	if target.Ordinary != "" {
		return target.LoadOrdinary(ctx, catalog.Atlas)
	}
	if t.record.Atlas != catalog.Atlas {
		t.logger.Info("loading the tables", "bytes", catalog.Bytes, "history", catalog.History)
		if err := target.LoadAtlas(ctx, catalog); err != nil {
			return err
		}
		t.record.HasStreets = !target.Dolt
	}
	var branches []workload.Branch
	for _, b := range t.record.Dirty {
		if int(b) < t.record.Branches || int(b) >= catalog.Branches {
			branches = append(branches, b)
		}
	}
	for b := t.record.Branches; b < catalog.Branches; b++ {
		branches = append(branches, workload.Branch(b))
	}
	t.record.Atlas, t.record.History, t.record.Dirty = catalog.Atlas, catalog.History, branches
	if err := t.saveRecord(); err != nil {
		return err
	}
	t.logger.Info("making branches", "count", len(branches))
	if err := target.BuildBranches(ctx, catalog, branches, t.Writers); err != nil {
		return err
	}
	t.record.Branches, t.record.Edited, t.record.Dirty = catalog.Branches, catalog.Edited, nil
	return t.saveRecord()
}

// newPlan plans changes, and notes the branches that they will touch. A trial makes at most one plan that has any.
func (t *trial) newPlan(churn workload.Churn) (*workload.Plan, error) {
	churn.Run, churn.OnlyEdits = t.record.Runs, t.OnlyEdits
	plan := workload.NewPlan(t.catalog(), churn)
	t.record.Runs++
	t.record.Dirty = append(t.record.Dirty, plan.Touched()...)
	return plan, t.saveRecord()
}
