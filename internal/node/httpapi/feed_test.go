package httpapi_test

import (
	"errors"
	"fmt"
	"iter"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/store"
)

// create adds one entry for each branch.
func (f *fixture) create(branches ...string) {
	for _, branch := range branches {
		f.update(branch, reflog.State{}, branch)
	}
}

// move points a branch at a chunk of this content.
func (f *fixture) move(branch, content string) {
	view, err := f.Read(f.t.Context(), repo.Need{})
	require.NoError(f.t, err)
	defer view.Release()
	state, err := view.Ref(reflog.Ref{Database: "atlas", Name: "refs/heads/" + branch})
	require.NoError(f.t, err)
	f.update(branch, state, content)
}

func (f *fixture) remove(branch string) { f.move(branch, "") }

// update deletes the branch if content is empty.
func (f *fixture) update(branch string, expect reflog.State, content string) {
	stage, err := f.NewStage()
	require.NoError(f.t, err)
	defer stage.Close()
	update := reflog.Update{Name: "refs/heads/" + branch, Expect: expect}
	if content != "" {
		update.Target, err = stage.Put(f.t.Context(), chunktest.New([]byte(content)).Data)
		require.NoError(f.t, err)
	}
	proposal := &reflog.Proposal{Database: "atlas", Scope: reflog.AnyDatabase, Updates: []reflog.Update{update}}
	_, err = f.Submit(f.t.Context(), proposal, stage)
	require.NoError(f.t, err)
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.changed)
	f.changed = make(chan struct{})
}

func TestPagesJoinUp(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("a", "b", "c", "d", "e")
	read := func(q httpapi.LogQuery) (seen []string) {
		require.NoError(t, f.client(httpapi.Login{}).ReadLog(t.Context(), q, func(e httpapi.Event) error {
			seen = append(seen, fmt.Sprintf("%d %s %s", e.Position, e.Changes[0].Kind, e.Changes[0].Ref))
			return nil
		}))
		return seen
	}
	assert.Equal(t, []string{"3 create refs/heads/c", "4 create refs/heads/d", "5 create refs/heads/e"},
		read(httpapi.LogQuery{After: 2, Limit: 2}))
	assert.Equal(t, []string{"2 create refs/heads/b"},
		read(httpapi.LogQuery{Database: "atlas", Refs: []string{"b"}, Limit: 1}))
	assert.Empty(t, read(httpapi.LogQuery{Database: "other"}))
	assert.Empty(t, read(httpapi.LogQuery{After: 99}))
	assert.Zero(t, f.Open(), "views left open")
}

func TestFollowGetsEachEventOnceThroughStaleness(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.SetFaults(repotest.Faults{Stale: true})
	const last = 200
	go func() {
		for i := range last {
			f.create(fmt.Sprint("b", i))
		}
	}()
	next, retries, done := reflog.Position(1), 0, errors.New("done")
	err := f.client(httpapi.Login{}).Follow(t.Context(), httpapi.LogQuery{Limit: 7}, func(e httpapi.Event) error {
		require.Equal(t, next, e.Position)
		next++
		if e.Position == last/2 {
			f.SetFaults(repotest.Faults{Stale: true})
		} else if e.Position == last {
			return done
		}
		return nil
	}, func(error) { retries++; f.SetFaults(repotest.Faults{}) })
	assert.ErrorIs(t, err, done)
	assert.Equal(t, 2, retries)
}

func TestALongPollEndsWithAChangeOfItsBranch(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	reads := make(chan struct{}, 16)
	f.wrap = func(v repo.View) repo.View { reads <- struct{}{}; return v }
	go func() {
		for _, branch := range []string{"other", "mine"} {
			<-reads
			f.create(branch)
		}
	}()
	page, err := f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{Refs: []string{"mine"}, Wait: time.Minute})
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	assert.EqualValues(t, 2, page.Next)
}

func TestAPrunedPositionIsGone(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.self.Store(&status.Node{Self: status.Self{Role: status.Primary}, State: status.Ready, Floor: 2, Oldest: 2})
	f.create("a", "b", "c", "d", "e")
	f.Resync(2, 3)
	client := f.client(httpapi.Login{})
	refuse := func(httpapi.Event) error { return errors.New("an event") }
	err := client.Follow(t.Context(), httpapi.LogQuery{After: 1}, refuse, nil)
	pruned := reflog.PrunedError{After: 1, Oldest: 2}
	assert.Equal(t, &httpapi.Error{Status: http.StatusGone, Message: pruned.Error(), Oldest: 2}, err)

	page, err := httpapi.Get[httpapi.LogPage](t.Context(), client, "/v1/log")
	require.NoError(t, err)
	require.Len(t, page.Events, 2)
	assert.True(t, page.Events[1].Resync)
}

type inEpoch struct {
	repo.View
	epoch reflog.Epoch
}

func (v inEpoch) Head() reflog.Head {
	head := v.View.Head()
	head.Epoch = v.epoch
	return head
}

func TestAPositionThatAPromotionUndidIsRefused(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("a", "b", "c", "d", "e")
	f.wrap = func(v repo.View) repo.View { return inEpoch{v, reflog.Epoch{Number: 2, Start: 4}} }
	for _, c := range []struct {
		epoch uint64
		after reflog.Position
		want  int
	}{{2, 4, 0}, {1, 3, 0}, {1, 4, http.StatusConflict}, {1, 9, http.StatusConflict}, {0, 1, http.StatusConflict},
		{3, 1, http.StatusServiceUnavailable}} {
		_, err := f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{After: c.after, Epoch: &c.epoch})
		assert.Equal(t, c.want, statusOf(err), c)
	}
}

func TestAGapIsShownWhicheverRefIsSelected(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("a")
	gap := reflog.Update{Name: reflog.GapRef, Target: chunktest.New([]byte("a")).Addr}
	_, err := f.Submit(t.Context(), &reflog.Proposal{Database: "atlas", Updates: []reflog.Update{gap}}, nil)
	require.NoError(t, err)
	page, err := f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{Refs: []string{"b"}})
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	assert.Equal(t, []string{"atlas"}, page.Events[0].Gaps)
	page, err = f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{Database: "other"})
	require.NoError(t, err)
	assert.Empty(t, page.Events)
}

type damagedLog struct{ repo.View }

func (damagedLog) Events(reflog.Position) iter.Seq2[reflog.Event, error] {
	return func(yield func(reflog.Event, error) bool) {
		yield(reflog.Event{}, fmt.Errorf("%w: a record fails its checksum", store.ErrCorrupt))
	}
}

func TestADamagedLogSendsItsReaderToAnotherNode(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("a")
	f.wrap = func(v repo.View) repo.View { return damagedLog{v} }
	for _, rows := range []bool{false, true} {
		_, err := f.client(httpapi.Login{}).Log(t.Context(), httpapi.LogQuery{Rows: rows})
		assert.Equal(t, http.StatusServiceUnavailable, statusOf(err))
		assert.ErrorContains(t, err, "damaged")
	}
}

// beforeBackfill is a view whose log begins at its head.
type beforeBackfill struct{ repo.View }

func (v beforeBackfill) OldestEvent() reflog.Position { return v.Head().Position }

func TestTheFeedFromItsStartWaitsForTheLogOfANewNode(t *testing.T) {
	f := newFixture(t, "127.0.0.1", false)
	f.create("a", "b", "c")
	f.mu.Lock()
	f.filling, f.wrap = true, func(view repo.View) repo.View {
		if _, lacksLog := view.(withoutLog); lacksLog {
			return beforeBackfill{view}
		}
		return view
	}
	f.mu.Unlock()
	page, err := httpapi.Get[httpapi.LogPage](t.Context(), f.client(httpapi.Login{}), "/v1/log")
	require.NoError(t, err)
	require.Len(t, page.Events, 3)
}
