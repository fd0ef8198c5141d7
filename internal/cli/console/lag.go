package console

import (
	"fmt"
	"io"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func clusterLag(w io.Writer, lag *status.ClusterLag) {
	switch {
	case lag == nil:
		fmt.Fprintln(w, "Lag unknown")
	case lag.Node == "":
		fmt.Fprintln(w, "No lag: nothing has changed in the last seconds")
	default:
		place := "at " + plain(lag.Cause)
		if lag.Via != "" {
			place = fmt.Sprintf("on the link from %s to %s", plain(lag.Via), plain(lag.Cause))
		}
		fmt.Fprintf(w, "Lag %s at the median, and %s at worst, on %s; the largest part arises %s\n",
			delay(lag.Median), lowerBound(lag.Worst, lag.AtLeast), plain(lag.Node), place)
	}
}

// delays gives the columns LAG, LINK and OWN, each for the worst of the members.
func delays(members ...status.Member) string {
	lag, link, own := "-", "-", "-"
	var worst, worstLink, worstOwn time.Duration
	for _, m := range members {
		if m.Lag == nil && lag == "-" {
			lag = "unknown"
		} else if m.Lag != nil && !m.Lag.IsIdle() && m.Lag.Worst >= worst {
			worst, lag = m.Lag.Worst, lowerBound(m.Lag.Worst, m.Lag.AtLeast)
		}
		if m.Hop != nil && m.Hop.Link >= worstLink {
			worstLink, link = m.Hop.Link, delay(m.Hop.Link)
		}
		if m.OwnDelay > worstOwn && !httpapi.Silent(m) {
			worstOwn, own = m.OwnDelay, delay(m.OwnDelay)
		}
	}
	return lag + "\t" + link + "\t" + own
}

func lowerBound(d time.Duration, isOne bool) string {
	if isOne {
		return "over " + delay(d)
	}
	return delay(d)
}

// delay is finer than brief, since a lag of a few milliseconds is usual.
func delay(d time.Duration) string {
	if d < time.Second {
		return fmt.Sprint(d.Round(time.Millisecond).Milliseconds(), "ms")
	}
	return brief(d)
}
