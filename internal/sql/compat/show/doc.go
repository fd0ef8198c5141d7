// Package show corrects the answers to SHOW, and the texts in which views are shown.
package show
