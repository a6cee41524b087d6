// Package apply writes committed entries to the engine, and answers the writes that this node proposed.
package apply
