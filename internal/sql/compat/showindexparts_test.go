package compat_test

import (
	"testing"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

func TestShowIndexParts(t *testing.T) {
	compattest.Corrects(t, []string{"CREATE TABLE t (n INT, s VARCHAR(9), KEY k (n, s(4)))"}, []compattest.Case{
		{
			Query: "SHOW INDEX FROM t",
			Want:  "t,1,k,1,n,A,0,NULL,NULL,YES,BTREE,,,YES,NULL; t,1,k,2,s,A,0,4,NULL,YES,BTREE,,,YES,NULL",
		},
		{Query: "SHOW INDEX FROM t WHERE Sub_part = 4", Want: "t,1,k,2,s,A,0,4,NULL,YES,BTREE,,,YES,NULL"},
	}...)
}

func TestAWholeColumnBesideAPrefixHasNoSubPart(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (n INT, s VARCHAR(9), KEY k (n, s(4)))"},
		asked("SELECT sub_part FROM information_schema.statistics WHERE table_schema = 'db' ORDER BY seq_in_index", "NULL; 4"))
}

func TestASpatialIndexIsListedAsSpatial(t *testing.T) {
	compattest.Run(t, []string{"CREATE TABLE t (id INT PRIMARY KEY, p POINT NOT NULL SRID 4326, SPATIAL KEY s (p))"},
		asked("SHOW INDEX FROM t WHERE Index_type = 'SPATIAL'", "t,1,s,1,p,A,0,32,NULL,,SPATIAL,,,YES,NULL"),
		asked("SELECT index_type, sub_part FROM information_schema.statistics WHERE table_schema = 'db' ORDER BY non_unique",
			"BTREE,NULL; SPATIAL,32"))
}
