// Package tabledef corrects CREATE TABLE and ALTER TABLE, and the checks and defaults that they store.
package tabledef
