package mirror_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/dolt/mirror"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/dolt/remote/remotetest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// serveFeed has the source answer /v1/log, an event at a time.
func (s *source) serveFeed() {
	intercept := func(w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/v1/log" {
			return true
		}
		after, _ := strconv.Atoi(r.URL.Query().Get("after"))
		if floor := int(s.floor.Load()); !r.URL.Query().Has("after") {
			after = floor
		} else if after < floor {
			w.WriteHeader(http.StatusGone)
			return false
		}
		view, _ := s.Read(r.Context(), repo.Need{})
		defer view.Release()
		page := httpapi.LogPage{Next: reflog.Position(after)}
		for event, err := range view.Events(page.Next) {
			assert.NoError(s.t, err)
			shown := httpapi.Event{Position: event.Position}
			for _, c := range event.Changes {
				if c.Ref.Database == r.URL.Query().Get("database") {
					shown.Changes = append(shown.Changes, httpapi.Change{Ref: c.Ref.Name, Kind: c.Kind.String()})
				}
			}
			page.Events, page.Next = []httpapi.Event{shown}, event.Position
			break
		}
		assert.NoError(s.t, json.NewEncoder(w).Encode(page))
		return false
	}
	s.Intercept.Store(&intercept)
}

func TestARefThatAnotherClusterCreatedAgainIsANewIncarnation(t *testing.T) {
	s, g := clusterNode(t), newGroup(t)
	s.serveFeed()
	v := g.start(t.TempDir(), nil)
	v.insist(s.URL(atlas), true)
	var log []string
	for _, unseen := range []struct {
		changes func()
		entry   string
	}{
		{func() { remotetest.Point(t, s, atlas, topic, s.main) }, "delete topic, create topic, gap"},
		{func() { s.commit(topic, "other") }, "delete topic, create topic, gap"},
		{func() {
			assert.NoError(t, errors.Join(s.Promote(), s.Promote()))
			remotetest.Point(t, s, atlas, topic, s.main)
		}, "delete topic, create topic, gap"},
		{func() {}, "delete topic, gap"},
	} {
		v.await(mirror.Following, "")
		g.leader.Store(nil)
		v.await(mirror.OnLeader, "")
		remotetest.Point(t, s, atlas, topic, chunk.Addr{})
		unseen.changes()
		g.leader.Store(v)
		log = append(log, unseen.entry)
		g.awaitLog(log...)
	}
}

func TestAFeedThatIsPrunedPastTheCursorIsReadFromItsOldestEvent(t *testing.T) {
	s, g := clusterNode(t), newGroup(t)
	s.serveFeed()
	v := g.start(t.TempDir(), nil)
	v.insist(s.URL(atlas), true)
	v.await(mirror.Following, "")
	g.leader.Store(nil)
	v.await(mirror.OnLeader, "")
	remotetest.Point(t, s, "another", mainRef, s.main)
	_, position := remotetest.Refs(t, s, atlas)
	s.floor.Store(uint64(position))
	remotetest.Point(t, s, atlas, topic, chunk.Addr{})
	remotetest.Point(t, s, atlas, topic, s.main)
	g.leader.Store(v)
	g.awaitLog("delete topic, create topic, gap")
}

// A leader of 9cc68fa marks a gap, and leaves the cursor of another cluster where it is.
func TestWhatAnOldLeaderHasCopiedIsNotCreatedAgain(t *testing.T) {
	s, g := clusterNode(t), newGroup(t)
	s.serveFeed()
	v := g.start(t.TempDir(), nil)
	v.insist(s.URL(atlas), true)
	v.await(mirror.Following, "")
	g.leader.Store(nil)
	v.await(mirror.OnLeader, "")
	for _, target := range []chunk.Addr{{}, s.main} {
		remotetest.Point(t, s, atlas, topic, target)
		_, position := remotetest.Refs(t, g, atlas)
		remotetest.Point(t, g.Node, atlas, topic, target)
		remotetest.Set(t, g.Node, atlas, func(stage chunk.ReadWriter) targets {
			gap, err := property.Gap.Change(t.Context(), stage, property.Value{}, fmt.Sprintf(`{"after":%d}`, position))
			assert.NoError(t, err)
			return targets{gap.Name: gap.Target}
		})
	}
	s.commit(mainRef, "later")
	g.leader.Store(v)
	g.awaitLog("delete topic", "gap", "create topic", "gap", "move main, gap")
}
