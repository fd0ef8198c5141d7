package mirror_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
)

// fakeDolt is a stand-in for a Dolt server, to which the tests add their own steps.
type fakeDolt struct {
	*dolttest.Fake
	t *testing.T
}

type disk = dolttest.Disk

// newFakeDolt pads its journal, as today's Dolt does.
func newFakeDolt(t *testing.T) *fakeDolt {
	d := &fakeDolt{dolttest.NewFake(t), t}
	d.Pad()
	return d
}
