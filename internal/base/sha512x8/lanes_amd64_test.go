//go:build !purego

package sha512x8

func init() {
	if widest() == lanes {
		ways["half"] = func(messages Messages) { sumInLanes(messages, lanes/2) }
	}
}
