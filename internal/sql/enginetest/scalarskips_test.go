package enginetest

import "maps"

// These rule out what the suite expects of functions and operators, where MySQL answers otherwise.
func init() {
	maps.Copy(skipped, map[string][]string{
		"it expects the remainder of integers to be a DECIMAL": {
			"SELECT 1 % true", "%s') % 12345", "select mod(pk2, 2)", "SELECT MOD(i, 2)",
			"information_schema.columns for view",
		},
		"it expects Go's random numbers, where MySQL has its own": {"SELECT RAND(100)", "SELECT RAND(i)"},
		"it expects a BIGINT, which not every such value fits":    {"select ceil(i + 0.5)", "select floor(i + 0.5)"},
		"it expects a half of a DOUBLE to be rounded up":          {"round(5e29, -30)"},
		"it expects a text where MySQL has bytes":                 {"select if('', 1, char(''))"},
		"it expects infinity where MySQL has the greatest DOUBLE": {
			"'123433221e12343121231212' /", "'61232343e124312434' as double",
		},
		"it expects a text beside a number to be read as a number": {
			`GREATEST(1, 2, "`, "GREATEST(i, s)", `LEAST(1, 2, "`, "LEAST(i, s)",
		},
		"it expects the engine's own error, where we give another": {
			"rename column v3 to v5, drop column v5", "RENAME COLUMN i TO iX, RENAME COLUMN iX TO i2",
			"DEFAULT 'def' ON ERROR", `'{"c1":"abc"}', '$' COLUMNS(c1 INT PATH '$.c1' ERROR ON ERROR)`,
		},
		"it expects an error where MySQL indexes a column that a later clause adds": {
			"alter table tbl_i add index(j), add column j int",
		},
		"it expects a statement to drop the primary key that it adds, for which MySQL has error 1091": {
			"ALTER TABLE t1 ADD PRIMARY KEY (pk, v), DROP PRIMARY KEY",
		},
		"it expects the size of a TEXT to count bytes, where MySQL counts characters": {
			"DESCRIBE tiny", "DESCRIBE smallt", "DESCRIBE mediumt",
		},
		"it expects a JSON number where MySQL has a JSON text": {"rowid FOR ORDINALITY, ac VARCHAR(100)"},
		"it expects the engine's wording of an overflow":       {"SELECT -t0.c0 FROM t0"},
	})
}
