package httpapi_test

import (
	"testing"

	"github.com/go-rod/rod/lib/input"
	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/status"
)

func TestTheDashboardAsksOnceForABadName(t *testing.T) {
	d := openDashboard(t, "database=atlas&branch="+badName)
	d.awaitText("#story", `^That branch cannot be shown: .*no patterns`)
	d.awaitText("#life-state", "^$")
	d.page.MustEval(`() => {
		const real = fetch;
		window.asked = [];
		fetch = (url, options) => (asked.push(url), real(url, options));
	}`)
	d.page.MustWait(`() => asked.filter((url) => url.includes("/v1/status")).length > 3`)
	assert.NotContains(t, d.page.MustEval(`() => asked.join()`).Str(), badName)
	d.choose("database=atlas&branch=main")
	d.awaitText("#story", "atlas/main exists")
}

func TestTheDashboardExplainsTheFloorAndWhatANodeKeeps(t *testing.T) {
	d := openDashboard(t, "node=replica-3")
	d.alter(func() { d.cluster.FloorHeldBy = "replica-1" })
	d.awaitText(`[data-key="Floor"]`, "by replica-1$")
	d.alter(func() { d.cluster.FloorHeldBy = "web.k3f9x2" })
	d.awaitText(`[data-key="Floor"]`, "by web.k3f9x2, which has left$")

	d.alterNodes("replica-3", func(m *status.Member) { m.Partial, m.Keep = true, `["atlas/release/*"]` })
	d.awaitText(`[data-key="Keeps"]`, `"atlas/release/\*"`)
}

func TestTheDashboardGivesTheFocusBackToANodeWhoseDetailsAreClosed(t *testing.T) {
	d := openDashboard(t, "node=replica-77")
	d.page.MustElement(".close").MustFocus().MustType(input.Enter)
	d.awaitText("#detail", "^Choose a node")
	d.awaitText(".node:focus", "^77$")
}

func TestOnAPhoneNothingCoversTheChosenNodeAndHeadingsLineUp(t *testing.T) {
	d := openDashboard(t, "database=atlas&branch=main")
	d.page.MustSetViewport(390, 844, 1, true)
	d.awaitText("#story", "atlas/main exists")
	d.awaitText("#changes", "atlas/main")
	assert.Empty(t, d.page.MustEval(`() => [...document.querySelectorAll("td")].filter((cell) => {
		const heading = cell.closest("table").rows[0].cells[cell.cellIndex];
		return cell.offsetLeft !== heading.offsetLeft || cell.scrollWidth > cell.clientWidth;
	}).map((cell) => cell.textContent).join()`).Str())

	d.page.Keyboard.MustType(input.Escape) // the reader takes over the scrolling
	d.page.MustEval(`() => {
		const node = document.querySelector('[data-name="replica-16"]');
		scrollBy(0, node.getBoundingClientRect().bottom - innerHeight);
		node.click();
	}`)
	d.awaitText("#detail", "Nodereplica-16")
	d.awaitOnScreen("#detail")
	assert.True(t, d.page.MustEval(`() => {
		const node = document.querySelector(".node.chosen"), {left, bottom} = node.getBoundingClientRect();
		return document.elementFromPoint(left + 5, bottom - 2) === node;
	}`).Bool())
}
