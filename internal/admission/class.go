package admission

import (
	"tallybrook.example/leasekeeper/api"
)

// class says which queue a request waits in.
type class uint8

const (
	// system requests go first, and are never held back or refused for users' load. The steps
	// that end a transaction are among them, since locks are held until they have run.
	system class = iota
	// read and write are quick, as a balance, a list and a post are.
	read
	write
	// longRead and longWrite are large, or have proved costly.
	longRead
	longWrite

	classes
)

// largeRequest is the size from which a request is long before it has run.
const largeRequest = 32 << 10

func (k class) String() string {
	return [classes]string{"system", "read", "write", "long_read", "long_write"}[k]
}

func (k class) long() bool { return k >= longRead }

func (k class) writes() bool { return k == write || k == longWrite }

// lengthened returns the class of a request that has proved costly.
func (k class) lengthened() class {
	if k.writes() {
		return longWrite
	}
	return longRead
}

// NeedsRoom reports whether a request counts in its caller's window. Any other is of the system class.
func NeedsRoom(req *api.Request) bool { return req.Space != api.Space_SPACE_SYSTEM && !req.Urgent }

// classify looks no further than it must, since the request has not been checked yet. A
// wrong guess costs only fairness, because the work is metered whatever its class.
func classify(req *api.Request, size int) class {
	if !NeedsRoom(req) {
		return system
	}
	k := read
	if req.Id != nil {
		k = write
	}
	if size >= largeRequest {
		return k.lengthened()
	}
	return k
}
