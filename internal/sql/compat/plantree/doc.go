// Package plantree has the walks over plans and their expressions, and the kinds of node that several stages make.
package plantree
