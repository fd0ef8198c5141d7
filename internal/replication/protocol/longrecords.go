package protocol

import "time"

// longestHoldUp is how long one record may keep a far link's heartbeats and later entries waiting.
const longestHoldUp = 250 * time.Millisecond

// GaugeBy names what tells the bytes a second that the link may send. It gives zero while only receipts tell.
func (d *Downstream) GaugeBy(rate func() float64) { d.window.rate = rate }

// isTooLong reports whether a bundle would fill a far link by itself. One of the usual length never does.
func (w *window) isTooLong(size int) bool {
	if w.near || size <= leastWindow+max(w.flows[longBundles].peak, receiptAfter) {
		return false
	}
	return w.rate == nil || float64(size) > w.rate()*longestHoldUp.Seconds()
}
