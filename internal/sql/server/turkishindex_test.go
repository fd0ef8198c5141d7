package server

import "testing"

// The keys that Dolt made have the ordinary cases, and a query has the Turkish ones.
func TestAnIndexOnATurkishTextsCaseChangesNoPreparedAnswer(t *testing.T) {
	c := serveStore(t, "testdata/turkish").connect("atlas")
	const lookup = "SELECT id FROM t WHERE LOWER(name) = ?"
	c.expect("INSERT INTO t VALUES (2, ?, 0)", "", "İZ")
	c.expect(lookup, "1", "ırmak")
	c.expect(lookup, "", "irmak")
	c.expect("SELECT id FROM t WHERE LOWER(name) = 'ırmak' AND n = ?", "1", 0)
	c.expect("SELECT id FROM t WHERE LOWER(name) IN (?, ?) ORDER BY LOWER(name)", "1; 2", "ırmak", "iz")
	c.expect("SELECT t.id FROM (SELECT ? AS s) q JOIN t ON LOWER(name) = LOWER(s COLLATE utf8mb4_turkish_ci)", "1", "IRMAK")
	c.expect("UPDATE t SET name = 'ILIK' WHERE LOWER(name) = ?", "", "ırmak")
	c.expect("SELECT LOWER(name) FROM t WHERE n = ? ORDER BY id", "ılık; iz", 0)
	c.expect("DELETE FROM t WHERE LOWER(name) = ?", "", "ılık")
	c.expect("SELECT id FROM t", "2")
}
