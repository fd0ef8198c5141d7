package primary

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// A replica that joins by a token takes over the primary's limit on staleness, the usual one. A promoted node must wait that
// out, whatever its own is. So the log has it, in nanoseconds, at the end of the name of a ref of reflog.ClusterDatabase.
const usualLimitPrefix = reflog.PropertyPrefix + "staleness-"

// recordedLimit is zero if the log has none. ends are the updates that take it out.
func recordedLimit(st *store.Store) (limit time.Duration, ends []reflog.Update, _ error) {
	view := st.View()
	defer view.Release()
	for live, err := range view.Refs(reflog.ClusterDatabase, usualLimitPrefix) {
		nanoseconds, malformed := strconv.ParseInt(strings.TrimPrefix(live.Name, usualLimitPrefix), 10, 64)
		if err = errors.Join(err, malformed); err != nil {
			return 0, nil, err
		}
		limit, ends = max(limit, time.Duration(nanoseconds)), append(ends, reflog.Update{Name: live.Name, Expect: live.State})
	}
	return limit, ends, nil
}

func (wr *writer) recordLimit(ctx context.Context, limit time.Duration) error {
	recorded, ends, err := recordedLimit(wr.store)
	if err != nil || recorded == limit {
		return err
	}
	return wr.replaceClusterRefs(ctx, ends, usualLimitPrefix+strconv.FormatInt(int64(limit), 10))
}

// replaceClusterRefs ends some refs of reflog.ClusterDatabase, and makes one whose name says all.
func (wr *writer) replaceClusterRefs(ctx context.Context, ends []reflog.Update, name string) error {
	staged := wr.newStage()
	defer staged.Close()
	filler, err := wr.opts.Filler(ctx, staged)
	if err != nil {
		return err
	}
	updates := []reflog.Update{{Name: name, Target: filler}}
	for _, end := range ends {
		if end.Name == updates[0].Name { // two voters have recorded theirs at once
			updates[0].Expect = end.Expect
		} else {
			updates = append(updates, end)
		}
	}
	_, err = wr.propose(ctx, &reflog.Proposal{Database: reflog.ClusterDatabase, Scope: reflog.AnyDatabase, Updates: updates}, staged)
	if _, overtaken := errors.AsType[*reflog.ConflictError](err); overtaken { // the leader looks again
		return nil
	}
	return err
}

// mayHaveUnknownReplicas reports whether one that came by a token could still answer on a proof of the lost primaries. A
// promoted follower has no record of those, and may have stopped before the first token was made. The epoch's number is
// the time of its promotion, which also came before this term. An operator who knows better lowers the leader's own limit.
func (l *leadership) mayHaveUnknownReplicas(t *term, self status.Node) bool {
	limit := self.StalenessLimit
	recorded, _, err := recordedLimit(l.store)
	if t.loosestLimit = max(t.loosestLimit, limit); limit == t.loosestLimit {
		limit = max(limit, recorded)
	}
	sincePromotion := max(time.Since(time.UnixMicro(int64(self.Epoch))), time.Since(t.began))
	return len(l.store.Head().Holes()) > 0 && (sincePromotion < limit || err != nil)
}
