package bench

import (
	"context"
	"errors"
	"maps"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/verify/bench/testbed"
)

const (
	// pauseEvery is how often --pause stops pausedRelay.
	pauseEvery  = 3 * time.Second
	pausedRelay = "relay-1"
)

// measure runs the scenario, with the loss, jitter, rival flows and pauses that were asked for.
func (t *trial) measure(ctx context.Context) error {
	running, ctx := errgroup.WithContext(ctx)
	ctx, finish := context.WithCancel(ctx)
	if t.network != nil {
		t.network.Disturb(ctx, running)
	}
	running.Go(func() error {
		for t.Pause > 0 && parallel.Sleep(ctx, pauseEvery-t.Pause) {
			t.signalRelay(syscall.SIGSTOP)
			parallel.Sleep(ctx, t.Pause)
			t.signalRelay(syscall.SIGCONT)
		}
		return nil
	})
	running.Go(func() error {
		defer finish()
		if err := t.scenario.run(t, ctx); err != nil {
			return err
		}
		return t.timePlainTCP(ctx)
	})
	return running.Wait()
}

func (t *trial) signalRelay(signal syscall.Signal) {
	for _, process := range t.bed.Processes() {
		if process.Name == pausedRelay {
			_ = syscall.Kill(process.PID, signal) // it fails only if the process has ended
		}
	}
}

// timePlainTCP is the yardstick of a scenario that timed a copy: as many bytes over one connection on the first link.
func (t *trial) timePlainTCP(ctx context.Context) error {
	figures := t.result.Figures
	if !t.PlainTCP {
		return nil
	}
	if t.network == nil || figures["whole_seconds"] == 0 || figures["received_mb"] == 0 {
		return errors.New("--plain-tcp needs links, and a scenario that times a copy, such as big-commit")
	}
	t.logger.Info("timing plain TCP")
	took, err := t.network.FirstLink().Flow(ctx, int64(figures["received_mb"]*1e6))
	figures["plain_tcp_seconds"] = took.Seconds()
	figures["whole_over_plain_tcp"] = figures["whole_seconds"] / took.Seconds()
	return err
}

// traffic has what each node says that it has received, and what each link has carried.
func (t *trial) traffic(ctx context.Context) (testbed.Traffic, error) {
	traffic, err := t.bed.Traffic(ctx)
	if err == nil && t.network != nil {
		maps.Copy(traffic, t.network.Traffic())
	}
	return traffic, err
}
