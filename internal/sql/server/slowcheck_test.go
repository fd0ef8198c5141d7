package server

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// stallingSequencer calls stall before the next ref is looked up, once it is set.
type stallingSequencer struct {
	repo.Sequencer
	stall *atomic.Pointer[func()]
}

func (s stallingSequencer) Applied(ctx context.Context, position reflog.Position) (repo.View, error) {
	view, err := s.Sequencer.Applied(ctx, position)
	return stallingView{view, s.stall}, err
}

type stallingView struct {
	repo.View
	stall *atomic.Pointer[func()]
}

func (v stallingView) Ref(ref reflog.Ref) (reflog.State, error) {
	call(v.stall.Swap(nil))
	return v.View.Ref(ref)
}

// On busy cores any check may be late. Were the turn then held through a round, the next would be later still.
func TestACheckThatIsLateInItsTurnKeepsNobodyWaitingForARound(t *testing.T) {
	const longerThanACheckMayTake = 50 * time.Millisecond
	for _, rivals := range [][]string{
		{"BEGIN", "UPDATE t SET v = 21 WHERE id = 2", "COMMIT"}, // whose keys are known
		{"CALL dolt_merge('side')"},
	} {
		for _, clashes := range []bool{false, true} {
			node, held, stall := newNode(t), new(atomic.Bool), new(atomic.Pointer[func()])
			server := serve(t, Options{Node: sequencedNode{node, turnWatcher{stallingSequencer{node.Sequencer(), stall}, held}}})
			rival, writer := server.withTable(), server.connect("db")
			rival.must("CALL dolt_branch('side')", "UPDATE `db/side`.t SET v = 21 WHERE id = 2", "INSERT INTO t VALUES (3, 30)")
			writer.must("BEGIN", "UPDATE t SET v = 11 WHERE id = 1")
			if clashes {
				writer.must("UPDATE t SET v = 22 WHERE id = 2")
			}

			isUnderWay, mayLand := make(chan struct{}), make(chan struct{})
			holdFirst := sync.OnceFunc(func() {
				close(isUnderWay)
				<-mayLand
			})
			node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
				holdFirst()
				return nil
			}})
			var landing sync.WaitGroup
			landing.Go(func() {
				for _, statement := range rivals {
					assert.NotRegexp(t, "^error", rival.ask(statement))
				}
			})
			<-isUnderWay
			stall.Store(new(func() {
				time.Sleep(longerThanACheckMayTake)
				close(mayLand)
			}))
			want := "1,11; 2,21; 3,30"
			if clashes {
				writer.refused("COMMIT", 1213, "both sides changed it")
				want = "1,10; 2,21; 3,30"
			} else {
				writer.must("COMMIT")
			}
			landing.Wait()
			assert.Equal(t, want, rival.ask("SELECT * FROM t"), rivals)
			assert.False(t, held.Load(), rivals)
		}
	}
}
