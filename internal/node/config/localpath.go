package config

import (
	"fmt"
	"strings"
)

// CheckLocalPath refuses a URL or a HOST:/PATH, which the system would take for a folder whose name ends in a colon.
func CheckLocalPath(path string) error {
	first, _, _ := strings.Cut(path, "/")
	if strings.HasSuffix(first, ":") || strings.Contains(path, "://") {
		return fmt.Errorf("%q is a URL or a place on another machine; only a local path will do here", path)
	}
	return nil
}
