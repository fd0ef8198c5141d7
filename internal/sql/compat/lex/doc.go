// Package lex splits a statement into tokens that keep their spelling, and finds patterns in them.
package lex
