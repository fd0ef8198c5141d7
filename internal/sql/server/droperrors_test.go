package server

import "testing"

func TestDroppingWhatIsMissingHasMySQLsNumber(t *testing.T) {
	c := serve(t, Options{Node: newNode(t)}).withTable()
	c.refused("DROP TABLE absent", 1051, "absent")
	c.refused("DROP DATABASE absent", 1008, "absent")
}
