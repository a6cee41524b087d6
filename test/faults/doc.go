// Package faults holds the store to its promises from outside, on nine real node
// processes. It takes minutes, and so is behind a build tag:
//
//	go test -tags faults -v -timeout 70m ./test/faults
//
// The command in the lanes directory runs the same tests sooner, and reads the
// lanes: directives on this package's functions.
//
// It logs each figure, and keeps the nodes' logs and data if a test fails. Its
// flags, such as -ranges, follow the package's name.
package faults
