package httpapi_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"
	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/config"
	"github.com/relaychain/relaychain/internal/status"
)

func TestTheDashboardInABrowser(t *testing.T) {
	path, found := launcher.LookPath()
	if !found {
		t.Skip("needs Chromium or Chrome")
	}
	const markup = "<img/src=x>"
	f := newFixture(t, "127.0.0.1", false)
	f.create("main", markup)
	f.cluster = status.Cluster{Position: 2, Leader: "primary-1", Problems: []status.Problem{{Kind: status.Silent, Detail: "replica-2 " + markup}}}
	for _, m := range config.Standard(3, 7, 240).Nodes {
		member := status.Member{Node: status.Node{Self: status.Self{Name: m.Name, Role: m.Role}, State: status.Ready, Position: 2}}
		for i, upstream := range m.Upstreams {
			member.Upstreams = append(member.Upstreams, status.Upstream{Name: upstream, Connected: true, Following: i == 0})
		}
		switch m.Name {
		case "replica-1":
			member.Position = 1
		case "replica-2":
			member.Age = time.Minute
		case "relay-1": // a ring that hangs from no primary
			member.Upstreams[0].Name = "relay-5"
		}
		f.cluster.Nodes = append(f.cluster.Nodes, member)
	}

	chromium := launcher.New().Bin(path).Leakless(false).NoSandbox(true).
		Set("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1").Set("no-proxy-server").Set("disable-component-update")
	browser := rod.New().ControlURL(chromium.MustLaunch()).MustConnect()
	defer chromium.Cleanup()
	defer browser.MustClose()
	page := browser.MustPage().Timeout(2 * time.Minute).WithPanic(func(failure any) { t.Fatal(failure) })
	var mu sync.Mutex
	var complaints []string
	complain := func(text string) { mu.Lock(); defer mu.Unlock(); complaints = append(complaints, text) }
	go page.EachEvent(
		func(e *proto.RuntimeExceptionThrown) { complain(e.ExceptionDetails.Exception.Description) },
		func(e *proto.LogEntryAdded) { complain(e.Entry.Text) },
		func(e *proto.NetworkRequestWillBeSent) {
			if !strings.HasPrefix(e.Request.URL, "http://"+f.address+"/") {
				complain("fetched " + e.Request.URL)
			}
		},
	)()
	page.MustNavigate("http://" + f.address + "/")
	await := func(selector string, count int) {
		page.MustWait(`(selector, count) => document.querySelectorAll(selector).length === count`, selector, count)
	}

	await(".node", 250)
	await(`.node.silent[data-name="replica-2"]`, 1)
	await(`.node.late[data-name="replica-1"]`, 1)
	await(".node.current", 248)
	assert.Equal(t, "1 problem", page.MustElement("#health").MustText())

	f.create("new")
	page.MustElementR("#changes button", "atlas/new")
	page.MustElementR("#changes button", markup).MustClick()
	page.MustElementR("#travel", fmt.Sprintf("on %d of %d", 246, 247))
	await(".node.lacking", 1)
	await("img", 0)

	mu.Lock()
	defer mu.Unlock()
	assert.Empty(t, complaints)
}
