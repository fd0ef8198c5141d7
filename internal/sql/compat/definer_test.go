package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestTheDefinerMayBeTheCurrentUser(t *testing.T) {
	var cases []compattest.Case
	for _, create := range []string{
		"CREATE DEFINER = CURRENT_USER VIEW v AS SELECT 1",
		"create or replace algorithm=merge definer=current_user() sql security invoker view v as select 1",
		"CREATE DEFINER=CURRENT_USER SQL SECURITY DEFINER VIEW v AS SELECT CURRENT_USER IS NOT NULL",
		"/*!50001 CREATE ALGORITHM=UNDEFINED */ /*!50013 DEFINER=CURRENT_USER */ /*!50001 VIEW v AS SELECT 1 */",
	} {
		cases = append(cases, compattest.Case{Setup: []string{create}, Query: "SELECT * FROM v", Want: "1"})
	}
	compattest.Run(t, nil, cases...)
	compattest.StillNeeded(t, nil, compattest.Case{Query: cases[0].Setup[0]})
}
