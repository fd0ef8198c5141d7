package httpapi_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/status"
)

func TestTheDashboardFindsAnAddressThatANewLeaderLacks(t *testing.T) {
	d := openDashboard(t, "node=replica-9")
	d.alterNodes("replica-9", func(m *status.Member) { m.SQL, m.HTTP = "10.0.0.9:3306", "10.0.0.9:7400" })
	d.awaitText("#detail", "10.0.0.9")
	d.alterNodes("replica-9", func(m *status.Member) { m.SQL, m.HTTP, m.Age = "", "", -1 })
	d.awaitText("#detail", "has not heard from it")
	d.page.MustElement("#search").MustInput("10.0.0.9")
	d.awaitText("#matches", "^1 node replica-9")

	d.page.MustReload().MustElement("#search").MustSelectAllText().MustInput("10.0.0.9")
	d.awaitText("#matches", "^0 nodes; the leader knows no address for 2 nodes")
}

func TestTheDashboardDoesNotBlameItsNodeForAPausedLeader(t *testing.T) {
	d := openDashboard(t, "")
	// The page's clock is moved on by hand, so that a busy machine cannot stretch the wait.
	d.page.MustEval(`() => {
		const real = fetch, start = Date.now();
		Date.now = () => start + (window.ahead ?? 0);
		fetch = async (url, options) => {
			if (url.includes("/v1/status")) return new Promise(() => {});
			const response = await real(url, options);
			if (url.includes("/healthz")) setTimeout(() => { window.ahead ??= 1000 }, 100);
			if (url.includes("/healthz") && window.ahead) setTimeout(() => { window.ahead = 2600 }, 100);
			return response;
		};
	}`)
	d.awaitText("#health", "^partial view$")
	d.awaitText("#warning", "^primary-1 cannot reach the leader")
}

func TestAHeadlineLeadsWithTheNodesInTrouble(t *testing.T) {
	d := openDashboard(t, "")
	d.alterNodes("replica-2", func(m *status.Member) { m.Age = 0 })
	d.alter(func() { d.cluster.Problems = nil })
	d.alterNodes("relay-3", func(m *status.Member) {
		m.Problems = []status.Problem{{Kind: status.Unreachable, About: "primary-2"}}
	})
	d.awaitText("#findings summary", `^relay-3: unable to reach primary-2\. $`)

	d.alterNodes("relay-3", func(m *status.Member) { m.Problems = nil })
	d.alterNodes("replica-2", func(m *status.Member) { m.State = status.Stale })
	d.awaitText("#findings li", "^not_ready replica-2 is stale: .* from the primary$")
	d.awaitText("#findings a", "^replica-2$")
}

func TestAJoiningReplicaIsNotTheWorstLag(t *testing.T) {
	d := openDashboard(t, "")
	d.alterNodes("replica-1", func(m *status.Member) { m.State, m.Position, m.Staleness = status.Joining, 0, -1 })
	d.awaitText("#findings", "replica-1 is joining")
	d.awaitText("#figures", "Worst lagnone, no changes")
}

func TestTheDashboardTellsANodesOwnDelayFromItsLinks(t *testing.T) {
	d := openDashboard(t, "node=replica-77")
	measured := func(lag, own time.Duration) func(*status.Member) {
		return func(m *status.Member) {
			m.Position, m.Age, m.OwnDelay, m.Lag = 2, 0, own, &status.Lag{Entries: 9, Mean: lag, Worst: lag}
		}
	}
	d.alterNodes(".*", measured(5*time.Millisecond, 0))
	d.alterNodes("replica-77", measured(95*time.Millisecond, 80*time.Millisecond))
	d.awaitText("#detail", "Lag95 ms, at worst 95 msLink's delay10 ms from relay-5Own delay80 ms")
	d.awaitText(`[data-key="row relay-5"]`, "lag 95 ms, link 10 ms, own 80 ms")
	d.awaitText("#lag-now", "95 ms on replica-77; the largest part arises at replica-77")
}

func TestAPhoneSaysHowManyRowsOfALifeAreOutOfSight(t *testing.T) {
	d := openDashboard(t, "database=atlas&branch=bot")
	d.page.MustSetViewport(390, 844, 1, true)
	for range 6 {
		d.create("bot")
		d.remove("bot")
	}
	d.awaitText("#story", "12 changes")
	d.awaitText("#life-rest", `^Scroll the list for \d+ earlier rows`)
	assert.True(t, d.page.MustEval(`() => life.scrollWidth <= life.parentElement.clientWidth`).Bool())
	d.page.MustEval(`() => { life.parentElement.scrollTop = 1e6 }`)
	d.awaitText("#life-rest", "^$")
}
