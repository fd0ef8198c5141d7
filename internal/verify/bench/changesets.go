package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/verify/bench/drive"
	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// changesets plays rounds of three transactions, one at a time: scattered rows in one statement, as many in a statement
// each on another branch, and the merge of the two. An ordinary database has only the first two.
func (t *trial) changesets(ctx context.Context) error {
	return t.playRounds(ctx, 3, (*changesetPlayer).playRound)
}

// assignments plays transactions as an application sends them: a statement for each row, with its values worked out.
func (t *trial) assignments(ctx context.Context) error {
	return t.playRounds(ctx, 1, func(p *changesetPlayer, ctx context.Context, ours, _ *workload.Editor) error {
		transaction := ours.Assign(p.catalog(), p.Rows)
		transaction.Class = "constants"
		return p.playAlone(ctx, transaction)
	})
}

func (t *trial) playRounds(
	ctx context.Context, perRound int,
	play func(p *changesetPlayer, ctx context.Context, ours, theirs *workload.Editor) error,
) error {
	editors, err := t.editors(ctx, 2)
	if err != nil {
		return err
	}
	return t.transact(ctx, func(ctx context.Context, _ *drive.Run, x *drive.Transactor) ([]*drive.Passage, error) {
		player := changesetPlayer{trial: t, transactor: x, pause: t.Duration / time.Duration(max(t.commitCount(), 1))}
		for range max(t.commitCount()/perRound, 1) {
			if err := play(&player, ctx, editors[0], editors[1]); err != nil {
				return nil, err
			}
		}
		player.report()
		return player.passages, nil
	})
}

type changesetPlayer struct {
	*trial
	transactor *drive.Transactor
	// pause comes before each transaction.
	pause    time.Duration
	passages []*drive.Passage
}

func (p *changesetPlayer) playRound(ctx context.Context, ours, theirs *workload.Editor) error {
	together, apart := ours.Move(p.catalog(), p.Rows, 1, 0), theirs.Move(p.catalog(), p.Rows, int(p.Rows), 1)
	together.Class, apart.Class = "one_statement", "many_statements"
	round := []*workload.Transaction{together, apart}
	if p.target.Ordinary == "" {
		round = append(round, theirs.MergeInto(ours))
		if err := p.target.Exec(ctx, theirs.Follow(ours)); err != nil {
			return err
		}
	}
	for _, transaction := range round {
		if err := p.playAlone(ctx, transaction); err != nil {
			return err
		}
	}
	return nil
}

func (p *changesetPlayer) playAlone(ctx context.Context, transaction *workload.Transaction) error {
	parallel.Sleep(ctx, p.pause)
	before, err := p.traffic(ctx)
	if err != nil {
		return err
	}
	passages, err := p.transactor.Play(ctx, []*workload.Transaction{transaction})
	if err != nil {
		return err
	}
	p.passages = append(p.passages, passages...)
	err = p.noteTraffic(ctx, before)
	figures, most := p.result.Figures, transaction.Class+"_most_mb"
	figures[most] = max(figures[most], figures["received_mb"])
	return err
}

// report gives the times from the first statement to the last replica's right answer.
func (p *changesetPlayer) report() {
	times := map[string][]time.Duration{}
	for _, passage := range p.passages {
		times[passage.Class] = append(times[passage.Class], passage.Writing+passage.Readable)
	}
	for class, times := range times {
		p.result.Figures[fmt.Sprint(class, "_median_ms")] = drive.Summarize(times).P50
	}
}
