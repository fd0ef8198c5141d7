package protocol

import (
	"fmt"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// Diverged reports whether mark is known to belong to a different history from that of log.
func Diverged(log Log, mark reflog.Mark) bool {
	head := log.Head().Mark
	if mark.Position <= head.Position {
		if hash, known := log.HashAt(mark.Position); known {
			return hash != mark.Hash
		}
	}
	older, newer := head, mark
	if older.Epoch.Number > newer.Epoch.Number {
		older, newer = newer, older
	}
	if older.Epoch.Number == newer.Epoch.Number {
		return older.Epoch != newer.Epoch
	}
	return older.Position >= newer.Epoch.Start || newer.Epoch.Skips(older.Epoch.Number)
}

func (f *Follower) checkHistory(u *upstream, mark reflog.Mark) {
	if u.fork == "" && Diverged(f.host, mark) {
		f.forked(u, mark.Epoch, min(mark.Position, f.position()))
	}
}

// forked stops using u, whose history is of the given epoch and differs from this node's at or before a position. If
// that epoch is the later one, this node has the abandoned history, and stops.
func (f *Follower) forked(u *upstream, epoch reflog.Epoch, at reflog.Position) {
	head := f.host.Head()
	u.fork = fmt.Sprintf("%s (epoch %d) and %s (epoch %d) have different histories at position %d",
		u.name, epoch.Number, f.config.Self.Name, head.Epoch.Number, at)
	if epoch.Number > head.Epoch.Number && f.outlived == nil {
		f.outlived = &status.Problem{Kind: status.Fork, Detail: fmt.Sprintf(
			"%s has entries up to %d that epoch %d, begun at %d, does not have: stop it, save what you need, empty "+
				"its data directory and start it again",
			f.config.Self.Name, head.Position, epoch.Number, epoch.Start)}
	}
}

// forkedRelay names the relay that has stopped at a fork: this one, or one that an upstream names.
func (f *Follower) forkedRelay() string {
	if f.outlived != nil {
		return f.config.Self.Name
	}
	for _, u := range f.upstreams {
		if u.offer.Route.Forked != "" {
			return u.offer.Route.Forked
		}
	}
	return ""
}
