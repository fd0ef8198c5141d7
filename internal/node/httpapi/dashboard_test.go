package httpapi_test

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/input"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

const (
	markup = "<img/src=x>"
	// badName is refused as a branch, and the browser logs that.
	badName = "ed*"
)

// dashboard is the page in a real browser, on a node whose leader sees 250 nodes at position 2.
// Of those, replica-1 lacks that position, replica-2 is silent, and relay-1 is in a ring that hangs from no primary.
type dashboard struct {
	*fixture
	page *rod.Page
}

// newPage opens a browser that reaches nothing but loopback.
func newPage(t *testing.T, chromium *launcher.Launcher) *rod.Page {
	path, found := launcher.LookPath()
	if !found {
		t.Skip("needs Chromium or Chrome")
	}
	chromium.Bin(path).Leakless(false).NoSandbox(true).
		Set("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1").
		Set("no-proxy-server").Set("disable-component-update")
	browser := rod.New().ControlURL(chromium.MustLaunch()).MustConnect()
	t.Cleanup(chromium.Cleanup)
	t.Cleanup(browser.MustClose)
	return browser.MustPage().Timeout(2 * time.Minute).WithPanic(func(failure any) { t.Fatal(failure) })
}

func openDashboard(t *testing.T, choices string) dashboard {
	page := newPage(t, launcher.New())
	f := newFixture(t, "127.0.0.1", false)
	f.create("main", markup)
	f.cluster = status.Cluster{
		Position: 2, Leader: "primary-1", UnixMilli: time.Now().Add(10 * time.Minute).UnixMilli(),
		Problems: []status.Problem{{Kind: status.Silent, About: "replica-2", Detail: "replica-2 " + markup}},
	}
	for _, m := range config.Standard(3, 7, 240).Nodes {
		member := status.Member{Node: status.Node{
			Self: status.Self{Name: m.Name, Role: m.Role}, State: status.Ready, Position: 2, Whole: 2,
		}}
		for i, upstream := range m.Upstreams {
			member.Upstreams = append(member.Upstreams,
				status.Upstream{Name: upstream, Connected: true, Following: i == 0})
		}
		switch m.Name {
		case "replica-1":
			member.Position = 1
		case "replica-2":
			member.Age = time.Minute
		case "relay-1":
			member.Upstreams[0].Name = "relay-5"
		}
		f.cluster.Nodes = append(f.cluster.Nodes, member)
	}

	var mu sync.Mutex
	var complaints []string
	complain := func(text string) { mu.Lock(); defer mu.Unlock(); complaints = append(complaints, text) }
	go page.EachEvent(
		func(e *proto.RuntimeExceptionThrown) { complain(e.ExceptionDetails.Exception.Description) },
		func(e *proto.LogEntryAdded) {
			if !strings.Contains(e.Entry.URL, "ref="+badName) {
				complain(e.Entry.Text)
			}
		},
		func(e *proto.NetworkRequestWillBeSent) {
			if !strings.HasPrefix(e.Request.URL, "http://"+f.address+"/") {
				complain("fetched " + e.Request.URL)
			}
		},
	)()
	t.Cleanup(func() { mu.Lock(); defer mu.Unlock(); assert.Empty(t, complaints) })
	page.MustNavigate("http://" + f.address + "/#" + choices)
	d := dashboard{f, page}
	d.awaitCount(".node.current", 248)
	return d
}

func (d dashboard) awaitCount(selector string, count int) {
	d.t.Helper()
	require.EventuallyWithT(d.t, func(c *assert.CollectT) {
		assert.Equal(c, count, d.page.MustEval(`s => document.querySelectorAll(s).length`, selector).Int(), selector)
	}, 30*time.Second, 20*time.Millisecond)
}

func (d dashboard) awaitText(selector, pattern string) {
	d.t.Helper()
	require.EventuallyWithT(d.t, func(c *assert.CollectT) {
		assert.Regexp(c, pattern, d.page.MustEval(`s => document.querySelector(s)?.textContent`, selector).Str())
	}, 30*time.Second, 20*time.Millisecond)
}

func (d dashboard) choose(choices string) {
	d.page.MustEval(`choices => { location.hash = choices }`, choices)
}

func (d dashboard) alter(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

// alterNodes changes the members whose names match a pattern.
func (d dashboard) alterNodes(pattern string, change func(*status.Member)) {
	d.alter(func() {
		d.cluster.Nodes = slices.Clone(d.cluster.Nodes)
		for i, m := range d.cluster.Nodes {
			if regexp.MustCompile("^(" + pattern + ")$").MatchString(m.Name) {
				change(&d.cluster.Nodes[i])
			}
		}
	})
}

func TestTheDashboardInABrowser(t *testing.T) {
	d := openDashboard(t, "node=replica-1")
	d.awaitCount(".node", 250)
	d.awaitCount(`.node.silent[data-name="replica-2"]`, 1)
	d.awaitCount(`.node.late[data-name="replica-1"]`, 1)
	d.awaitText("#health", "^1 problem$")
	d.awaitText("#detail", "Lagover 10 min") // although the page has only just been opened

	d.create("new")
	d.page.MustElementR("#changes a", "atlas/new")
	d.page.MustElementR("#changes a", markup).MustClick()
	d.awaitText("#reach", `on 249 of 250 nodes.*\(1\): replica-1 $`)
	d.awaitCount(".node.lacking", 1)
	d.awaitCount("img", 0)

	d.page.Keyboard.MustType(input.Escape) // a key ends the scrolling to the answer
	d.page.MustElement("#changes").MustHover()
	d.create("newer")
	d.awaitText("#feed-state", "Held still") // the pointer is on the table
	d.page.MustReload()
	d.awaitText("#story", "atlas/"+markup+" exists")
}

func TestTheDashboardVouchesForNothingOldOrPartial(t *testing.T) {
	d := openDashboard(t, "database=atlas&branch=main")
	awaitDoubt := func(health, feed string) {
		d.awaitText("#health", health)
		d.awaitCount(".node.unknown", 250)
		d.awaitText("#figures", "Nodes readyunknownWorst lagunknown")
		d.awaitText("#feed-state", feed)
		d.awaitText("#life-state", feed)
		d.awaitText("#reach", "last change is not known")
	}
	d.alter(func() { d.cutOff = errors.New("no route") })
	awaitDoubt("partial view", "cannot reach the leader")
	d.alter(func() { d.cutOff = nil })
	d.awaitText("#reach", "on 250 of 250")

	d.alter(func() { awaitDoubt("no answer", "does not answer") }) // the node hangs while its lock is held
	d.awaitCount(".node.current", 248)
	d.awaitText("#life-state", "^$")
}

func TestTheDashboardGroupsFindingsAndShowsTransfers(t *testing.T) {
	d := openDashboard(t, "")
	d.alter(func() {
		d.cluster.Nodes = slices.Clone(d.cluster.Nodes)
		for i, m := range d.cluster.Nodes {
			if m.Name == "relay-7" || len(m.Upstreams) > 0 && m.Upstreams[0].Name == "relay-7" {
				d.cluster.Nodes[i].Age = time.Minute
				d.cluster.Problems = append(d.cluster.Problems, status.Problem{Kind: status.Silent, About: m.Name})
			}
		}
		d.cluster.Transfers = []status.Transfer{{Refs: []string{"atlas/refs/heads/load"}, Have: 3, Live: 200}}
	})
	d.awaitText("#findings summary", `^relay-7 is silent. Because of it: 35 nodes silent.$`)
	d.awaitText("#health", "^1 problem$") // replica-2 is one of them
	d.awaitText("#figures", "214 of 250")
	d.awaitText("#findings li:last-child", "heads/load is on its way: 3 of 200")
}

func TestTheDashboardTellsABranchsWholeLife(t *testing.T) {
	d := openDashboard(t, "database=atlas&branch=bot")
	d.awaitText("#story", "atlas has no branch “bot”")
	d.create("bot")
	d.remove("bot")
	d.create("bot")
	for i := range 205 {
		d.move("bot", fmt.Sprint(i))
	}
	d.awaitText("#story", "208 changes, 2 incarnations and 1 deletion in the whole log")
	d.awaitText("#life", "202 updates up to here.*create.*delete.*create")

	d.choose("database=atals&branch=bot")
	d.awaitText("#story", "no database “atals”")
	d.awaitCount("#life tr", 0)
}

func TestTheDashboardByKeyboardAndOnAPhone(t *testing.T) {
	d := openDashboard(t, "database=atlas&branch=main")
	d.page.MustSetViewport(390, 844, 1, true)
	d.page.Keyboard.MustType(input.Slash, input.Minus, input.Digit7, input.Digit7, input.Enter)
	d.awaitText("#detail", "replica-77Stateready")
	assert.Equal(t, 390, d.page.MustEval(`() => document.documentElement.scrollWidth`).Int())

	d.page.Keyboard.MustType(input.Tab, input.Tab, input.ArrowRight) // past the one match, into the map
	d.awaitText(".node:focus", "^84$")

	// Focus follows a node to another relay's row, and selected text outlasts the redraws.
	d.page.MustEval(`() => getSelection().selectAllChildren(document.querySelector("#detail dd"))`)
	d.alterNodes("replica-84", func(m *status.Member) {
		m.Upstreams = []status.Upstream{{Name: "primary-2", Following: true, Borrowed: true}}
	})
	d.awaitText(`[data-key="row primary-2"] .node.borrowing:focus`, "^84$")
	assert.Equal(t, "replica-77", d.page.MustEval(`() => getSelection().toString()`).Str())

	d.alter(func() { d.cluster.Nodes = d.cluster.Nodes[:10] })
	d.awaitText("#detail", "No member is named “replica-77”")
}
