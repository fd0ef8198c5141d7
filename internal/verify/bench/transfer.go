package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/testbed"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// editors returns the writers of a run, with their branches at the base.
func (t *trial) editors(ctx context.Context, count int) ([]*workload.Editor, error) {
	editors := t.catalog().Editors(count, t.record.Runs)
	if t.target.Ordinary != "" {
		return editors, nil
	}
	t.record.Runs++
	for _, editor := range editors {
		if err := t.target.Exec(ctx, editor.Reset()); err != nil {
			return nil, err
		}
	}
	if err := t.target.Exec(ctx, workload.ResetMain); err != nil {
		return nil, err
	}
	return editors, cmp.Or(t.saveRecord(), t.target.CatchUp(ctx))
}

// transact runs a scenario's transactions beside the mixed load, and reports their passages and the traffic.
func (t *trial) transact(
	ctx context.Context, play func(context.Context, *drive.Run, *drive.Transactor) ([]*drive.Passage, error),
) error {
	before, err := t.traffic(ctx)
	if err != nil {
		return err
	}
	transactor := drive.NewTransactor(t.target, t.catalog().Atlas, t.Writers)
	defer transactor.Close()
	if err := transactor.Connect(ctx); err != nil {
		return err
	}
	return t.mixed(ctx, drive.RecentLog, func(ctx context.Context, run *drive.Run) error {
		passages, err := play(ctx, run, transactor)
		if err != nil {
			return err
		}
		t.result.Commits = t.classify(passages)
		return t.noteTraffic(ctx, before)
	})
}

// bigInsert commits new rows a sixth of the way in, while others edit the same branch.
func (t *trial) bigInsert(ctx context.Context) error {
	editors, err := t.editors(ctx, 1)
	if err != nil {
		return err
	}
	big := editors[0].Insert(0, t.Import.Bytes)
	small := editors[0].Bystanders(t.catalog(), t.commitCount(), t.Duration)
	var passage *drive.Passage
	err = t.transact(ctx, func(ctx context.Context, run *drive.Run, x *drive.Transactor) ([]*drive.Passage, error) {
		var bystanders []*drive.Passage
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() (err error) {
			bystanders, err = x.Play(ctx, small)
			return err
		})
		group.Go(func() error {
			parallel.Sleep(ctx, t.Duration/6)
			_, err := run.During(func() error {
				passages, err := x.Play(ctx, []*workload.Transaction{big})
				passage = passages[0]
				return err
			})
			if left := run.Left(); left < 0 {
				t.logger.Warn("the small edits and queries ended before the commit had arrived: raise --duration")
				t.result.Figures["seconds_without_load"] = -left.Seconds()
			}
			return err
		})
		if err := group.Wait(); err != nil {
			return nil, err
		}
		from, to := passage.Committed.Add(-passage.Writing), passage.Committed.Add(passage.Whole)
		for _, p := range bystanders {
			if p.Committed.Before(to) && p.Committed.Add(p.Readable).After(from) {
				p.Class += ", meanwhile"
			}
		}
		return append(bystanders, passage), nil
	})
	if err != nil {
		return err
	}
	for name, took := range map[string]time.Duration{
		"writing": passage.Writing, "confirmed": passage.Confirmed, "shown": passage.Shown,
		"readable": passage.Readable, "start_to_readable": passage.Writing + passage.Readable,
	} {
		t.result.Figures[name+"_seconds"] = took.Seconds()
	}
	t.noteWhole(passage.Whole)
	return nil
}

// noteWhole reports how long the last replica took to have everything, beside what one link needs for one copy.
func (t *trial) noteWhole(took time.Duration) {
	figures := t.result.Figures
	figures["whole_seconds"] = took.Seconds()
	if link := t.sendingTime(int64(figures["received_mb"] * 1e6)); link > 0 {
		figures["one_link_seconds"], figures["whole_over_one_link"] = link.Seconds(), took.Seconds()/link.Seconds()
	}
}

// sendingTime is how long the slower of a link and a node takes over so many bytes, or 0 if neither is capped.
func (t *trial) sendingTime(bytes int64) (slowest time.Duration) {
	for _, rate := range []BitRate{t.LinkRate, t.NodeRate} {
		if rate > 0 {
			slowest = max(slowest, time.Duration(float64(bytes)/float64(rate.bytesPerSecond())*float64(time.Second)))
		}
	}
	return slowest
}

// noteTraffic reports the bytes that have moved since an earlier count. One copy is the least that a replica received.
func (t *trial) noteTraffic(ctx context.Context, before testbed.Traffic) error {
	after, err := t.traffic(ctx)
	if err != nil {
		return err
	}
	received := map[string]int64{}
	t.result.Links = nil
	for flow, bytes := range after {
		bytes -= before[flow]
		if flow.From == "" {
			received[flow.To] = bytes
		}
		if flow.From != "" || t.network == nil {
			t.result.Links = append(t.result.Links, LinkBytes{flow, bytes})
		}
	}
	slices.SortFunc(t.result.Links, func(a, b LinkBytes) int { return cmp.Compare(b.Bytes, a.Bytes) })
	if len(t.target.Replicas) == 0 {
		return nil
	}
	least := slices.MinFunc(t.target.Replicas, func(a, b drive.Server) int {
		return cmp.Compare(received[a.Name], received[b.Name])
	})
	t.result.Figures["received_mb"] = float64(received[least.Name]) / 1e6
	return nil
}

// classify sums up the passages of each class, the smallest class first.
func (t *trial) classify(passages []*drive.Passage) (classes []Commits) {
	groups := map[string][]*drive.Passage{}
	for _, p := range passages {
		groups[p.Class] = append(groups[p.Class], p)
	}
	for class, group := range groups {
		of := func(stage func(*drive.Passage) time.Duration) drive.Percentiles {
			var times []time.Duration
			for _, p := range group {
				if took := stage(p); took > 0 { // a stage that was not timed is zero
					times = append(times, took)
				}
			}
			return drive.Summarize(times)
		}
		c := Commits{
			Class:     class,
			Confirmed: of(func(p *drive.Passage) time.Duration { return p.Confirmed }),
			Shown:     of(func(p *drive.Passage) time.Duration { return p.Shown }),
			Readable:  of(func(p *drive.Passage) time.Duration { return p.Readable }),
			Whole:     of(func(p *drive.Passage) time.Duration { return p.Whole }),
			AllRead:   of(func(p *drive.Passage) time.Duration { return p.AllRead }),
			Writing:   of(func(p *drive.Passage) time.Duration { return p.Writing }),
			Limit: of(func(p *drive.Passage) time.Duration {
				return time.Duration(t.layout.Distance())*t.RoundTrip/2 + t.sendingTime(p.News)
			}),
		}
		for _, p := range group {
			c.Rows += p.Rows
		}
		classes = append(classes, c)
	}
	slices.SortFunc(classes, func(a, b Commits) int {
		return cmp.Or(
			cmp.Compare(a.Rows/a.Confirmed.Samples, b.Rows/b.Confirmed.Samples),
			cmp.Compare(a.Class, b.Class),
		)
	})
	return classes
}
