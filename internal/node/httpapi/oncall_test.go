package httpapi_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/go-rod/rod/lib/input"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestTheDashboardSaysHowMuchDataANodeHas(t *testing.T) {
	d := openDashboard(t, "node=replica-3")
	d.alterNodes(".*", func(m *status.Member) { m.DiskBytes = 800 << 20 })
	d.alterNodes("replica-3", func(m *status.Member) { m.Partial, m.LocalReads, m.RemoteReads = true, 1999, 1 })
	d.awaitText("#detail", "Dataonly what its keep setting names.*Hit rate99.95% of 2,000 reads")
	d.awaitCount(".node.partial", 1)

	d.choose("node=replica-4")
	d.alterNodes("replica-4", func(m *status.Member) {
		m.State, m.Position, m.Whole, m.DiskBytes = status.Joining, 0, 0, 0
	})
	d.awaitText("#detail", "Datanone yet")
	d.alterNodes("replica-4", func(m *status.Member) { m.State, m.Position, m.DiskBytes = status.Ready, 2, 200<<20 })
	d.awaitText("#detail", "still fetching; has 200 MiB of about 800 MiB")
	d.awaitCount(`.node progress[value="0.25"]`, 1)
}

func TestTheDashboardKeepsNamingANodeThatLacksABusyBranch(t *testing.T) {
	d := openDashboard(t, "database=atlas&branch=main")
	d.move("main", "first")
	d.alter(func() { d.cluster.Position = 3 })
	d.page.MustElementR("#reach a", "^replica-2$").MustFocus()
	d.page.MustEval(`() => {
		const link = document.activeElement;
		new MutationObserver(() => { window.blinked ||= !link.isConnected })
			.observe(reach, {childList: true, subtree: true});
	}`)
	for position := 4; position < 8; position++ { // the log is ahead of the leader's picture
		d.move("main", fmt.Sprint(position))
		d.awaitText("#reach", fmt.Sprintf(`\(move, %d\)`, position))
	}
	assert.False(t, d.page.MustEval(`() => window.blinked`).Bool())
	d.awaitText("#reach a:focus", "^replica-2$")
}

func TestTheDashboardAfterAnElection(t *testing.T) {
	d := openDashboard(t, "node=replica-9")
	d.alter(func() { d.cluster.Problems, d.cluster.Leader = nil, "primary-2" })
	d.alterNodes(`primary-1|replica-\d+`, func(m *status.Member) { m.Age, m.Whole = -1, 0 })
	d.awaitText("#health", "^241 nodes not heard yet$")
	d.awaitText("#figures", "at least 9 of 250Worst lagunknown")
	d.awaitText("#detail", "Stateunknown; primary-2 has not heard from it since it began to lead$")
	d.awaitCount(".node.silent, .node progress, #findings .failing", 0)

	d.alterNodes(`replica-\d+`, func(m *status.Member) { m.Age, m.Whole, m.Position = 0, 2, 2 })
	d.alterNodes("primary-[23]", func(m *status.Member) {
		m.Problems = []status.Problem{{Kind: status.Unreachable, About: "primary-1"}}
	})
	d.alter(func() { d.cluster.Problems = []status.Problem{{Kind: status.Silent, About: "primary-1"}} })
	d.awaitText("#findings summary", "^primary-1 is silent. Because of it: 2 nodes unable to reach it.$")
	d.awaitCount("#findings li", 1)
}

func TestTheDashboardShowsFeedsAndWhoLeftARelay(t *testing.T) {
	d := openDashboard(t, "node=replica-77")
	d.alterNodes("replica-77", func(m *status.Member) { m.Feeds = []string{"relay-5", "relay-6"} })
	d.awaitText("#detail", `relay-5 \(following\) relay-6 \(connected\) Feedsrelay-5 relay-6`)
	d.awaitText(`[data-key="row relay-5"]`, "34 replicas, also fed by relay-6")
	d.awaitCount(".node.feeding", 2)

	d.alterNodes("relay-5", func(m *status.Member) { m.Age = time.Minute })
	d.alterNodes("replica-77", func(m *status.Member) {
		m.Upstreams = []status.Upstream{{Name: "relay-5", Connected: true}, {Name: "relay-6", Following: true}}
	})
	d.awaitText("#detail", `relay-5 \(silent\) relay-6 \(following\)`)
	d.awaitText(`[data-key="row relay-6"] .node.moved`, "^77$")
	d.awaitText(`[data-key="row relay-5"]`, "1 follower left it")
}

func (d dashboard) awaitOnScreen(selector string) {
	d.t.Helper()
	require.EventuallyWithT(d.t, func(c *assert.CollectT) {
		assert.True(c, d.page.MustEval(`s => {
			const {top, bottom} = document.querySelector(s).getBoundingClientRect();
			return top >= 0 && bottom <= innerHeight + 1;
		}`, selector).Bool(), selector)
	}, 30*time.Second, 20*time.Millisecond)
}

func TestTheDashboardBringsAnswersOntoAPhonesScreen(t *testing.T) {
	d := openDashboard(t, "database=atlas&branch=main")
	for i := range 20 {
		d.create(fmt.Sprint("b", i))
	}
	d.page.MustSetViewport(390, 844, 1, true).MustReload()
	d.awaitText("#story", "atlas/main exists")
	d.awaitOnScreen("#story")
	tap := func(selector string) {
		d.page.MustElement(selector)
		d.page.Keyboard.MustType(input.Escape) // the reader takes over the scrolling
		d.page.MustEval(`s => { const a = document.querySelector(s); a.scrollIntoView(); a.click() }`, selector)
	}
	for range 2 { // the second time, the address stays the same
		tap(`#changes tr:last-child [data-reveals="branch"]`)
		d.awaitText("#story", "atlas/b3 exists")
		d.awaitOnScreen("#story")
	}
	tap(`#changes tr:last-child [data-reveals="position"]`)
	d.awaitOnScreen("#reach")
	tap("#findings a")
	d.awaitText("#detail", "Nodereplica-2")
	d.awaitOnScreen("#detail")
}

func TestTheDashboardFindsANodeAsPeopleNameIt(t *testing.T) {
	d := openDashboard(t, "")
	d.alterNodes("replica-9", func(m *status.Member) { m.SQL, m.HTTP = "10.0.0.1:3306", "10.0.0.1:7400" })
	d.alterNodes("relay-2", func(m *status.Member) { m.SQL = "10.0.0.17:3306" })
	d.choose("node=relay-2")
	d.awaitText("#detail", "10.0.0.17")
	for text, name := range map[string]string{
		"3": "replica-3", "Replica 17": "replica-17", "relay3": "relay-3",
		"10.0.0.1": "replica-9", "https://10.0.0.1:7400/": "replica-9", "10.0.0.17:3306": "relay-2",
	} {
		d.page.MustElement("#search").MustSelectAllText().MustInput(text).MustType(input.Enter)
		d.awaitText("#detail dd", "^"+name+"$")
	}
	d.page.MustElement("#search").MustSelectAllText().MustInput("nobody").MustType(input.Enter)
	d.awaitText("#matches", "^0 nodes")
	d.awaitText("#detail", "^Choose a node")
}

func TestTheDashboardGivesAdviceThatCanHelp(t *testing.T) {
	d := openDashboard(t, "")
	d.alter(func() { d.cutOff = errors.New("no leader") })
	d.awaitText("#warning", "it has no majority: start the missing primaries")
	d.page.MustEval(`() => { fetch = async () => Response.json({error: "access denied"}, {status: 401}) }`)
	d.awaitText("#health", "^not logged in$")
	d.awaitText("#warning", "log in again, or ask an admin.$")
}

func TestTheDashboardCountsTheChangesOfOneEntryThatItLeavesOut(t *testing.T) {
	d := openDashboard(t, "")
	for i := range 59 {
		d.create(fmt.Sprint("b", i))
	}
	view, err := d.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	drop := &reflog.Proposal{Database: "atlas", Scope: reflog.AnyDatabase}
	for _, branch := range []string{"main", markup} {
		drop.Updates = append(drop.Updates, reflog.Update{Name: "refs/heads/" + branch})
	}
	for i := range 59 {
		drop.Updates = append(drop.Updates, reflog.Update{Name: fmt.Sprint("refs/heads/b", i)})
	}
	for i, update := range drop.Updates {
		drop.Updates[i].Expect, err = view.Ref(reflog.Ref{Database: "atlas", Name: update.Name})
		require.NoError(t, err)
	}
	_, err = d.Submit(t.Context(), drop, nil)
	require.NoError(t, err)
	d.awaitText("#changes tr:nth-child(2)", "61 deletes at once in atlas; 56 are not listed")
}

// After one refusal a browser sends no password, and a challenge would then leave the script without any answer.
func TestOnlyAPageIsAskedForAPassword(t *testing.T) {
	f := newFixture(t, "127.0.0.1", true)
	for destination, asked := range map[string]bool{"": true, "document": true, "empty": false} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+f.address+"/v1/status", nil)
		require.NoError(t, err)
		request.Header.Set("Sec-Fetch-Dest", destination)
		response, err := new(http.Transport).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusUnauthorized, response.StatusCode)
		assert.Equal(t, asked, response.Header.Get("WWW-Authenticate") != "", destination)
	}
}
