package write_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat"
	"github.com/relaychain/relaychain/internal/sql/table/plans"
)

func TestMain(m *testing.M) {
	compat.Install(plans.Extensions...)
	m.Run()
}
