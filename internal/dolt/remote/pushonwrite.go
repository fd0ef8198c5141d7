package remote

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/ingest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// With @@dolt_replicate_to_remote, Dolt forces the branch at each commit, and drops a push that fails. So that route
// would overwrite confirmed writes, and lose deletes. It shows by what it leaves out: `dolt push` writes a working set
// beside the branch, as the metadata asks, and `dolt backup` brings those of its database. For deletes and tags see rereads.

var errPushOnWrite = fmt.Errorf("%w: a cluster takes no push by @@dolt_replicate_to_remote, which overwrites its writes "+
	"and loses deletes; use `relaychain mirror --follow`, or `dolt push`", reflog.ErrInvalid)

const (
	// workingSetPrefix sorts after the name of every ref.
	workingSetPrefix = "workingSets/"
	// pushOnWriteMemory is for how long a refusal is reported. Dolt only logs it.
	pushOnWriteMemory = time.Hour
)

// pushersOnWrite has the time of each connection's last refusal, for up to maxSessions of them.
type pushersOnWrite struct {
	mu        sync.Mutex
	refusedAt map[connection]time.Time
}

// refuseOnWrite refuses the moves that lead to pushed, if they came by that route.
func (p *push) refuseOnWrite(ctx context.Context, pushed tree.Tree, moves []ingest.Move) error {
	isOnWrite := len(moves) == 1
	if isOnWrite {
		first, err := pushed.SeekKey(ctx, []byte(workingSetPrefix))
		if err != nil {
			return err
		}
		isOnWrite = !first.Valid()
	}
	from := p.caller.on(p.database)
	if !isOnWrite || !moves[0].To.IsZero() && !refname.IsTag(moves[0].Ref) {
		return p.server.pushersOnWrite.check(from, isOnWrite)
	}
	move, origin := moves[0], p.caller.rereads.originOf(from, p.named)
	if err := p.server.pushersOnWrite.check(from, origin == onWrite); err != nil {
		return fmt.Errorf("%w. Or run in the cluster's SQL: %s", err, inSQL(move))
	}
	switch {
	case p.caller.rereads == nil && !move.From.IsZero():
		return fmt.Errorf("%w: a push that deletes a ref or moves a tag needs Dolt 2.0 or later, since it cannot otherwise be "+
			"told from one by @@dolt_replicate_to_remote. Run in the cluster's SQL: %s", reflog.ErrInvalid, inSQL(move))
	case p.caller.rereads != nil && origin != byHand:
		return fmt.Errorf("%w. If this was `dolt push`, its connection has changed on the way: run it again. "+
			"Or run in the cluster's SQL: %s", errPushOnWrite, inSQL(move))
	}
	return nil
}

// inSQL returns the calls that delete a ref, or set a tag.
func inSQL(move ingest.Move) string {
	name, _ := refname.Short(move.Ref)
	name = strings.ReplaceAll(name, "'", "''")
	if !refname.IsTag(move.Ref) {
		return fmt.Sprintf("CALL dolt_branch('-D', '%s')", name)
	}
	var calls []string
	if !move.From.IsZero() {
		calls = append(calls, fmt.Sprintf("CALL dolt_tag('-d', '%s')", name))
	}
	if !move.To.IsZero() {
		calls = append(calls, fmt.Sprintf("CALL dolt_tag('%s', 'COMMIT')", name))
	}
	return strings.Join(calls, "; ")
}

// check makes one refusal hold for the rest of its connection, since a rename comes as a creation and then a delete.
func (w *pushersOnWrite) check(from connection, isOnWrite bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.expire()
	_, isKnown := w.refusedAt[from]
	if !isOnWrite && !isKnown {
		return nil
	}
	if isKnown || len(w.refusedAt) < maxSessions {
		w.refusedAt[from] = time.Now()
	}
	return errPushOnWrite
}

// forget is for a new client, which may have the port of an earlier one.
func (w *pushersOnWrite) forget(from connection) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.refusedAt, from)
}

func (w *pushersOnWrite) expire() {
	maps.DeleteFunc(w.refusedAt, func(_ connection, at time.Time) bool { return time.Since(at) > pushOnWriteMemory })
}

// PushedOnWrite names the databases for which the server has lately refused that route.
func (s *Server) PushedOnWrite() (databases []string) {
	w := &s.pushersOnWrite
	w.mu.Lock()
	defer w.mu.Unlock()
	w.expire()
	for from := range w.refusedAt {
		databases = append(databases, from.database)
	}
	slices.Sort(databases)
	return slices.Compact(databases)
}
