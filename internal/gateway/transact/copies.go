package transact

import (
	"google.golang.org/protobuf/proto"

	"tallybrook.example/leasekeeper/api"
)

// copyKey is what two requests must share for one's answer to serve the other.
type copyKey struct {
	identity
	after         int64
	recoveryEpoch uint64
	proved        bool
}

func keyOf(who identity, req *api.Request) copyKey {
	return copyKey{who, req.After, req.RecoveryEpoch, req.ProvedEpoch != nil}
}

// join has done called with the answer of a run for the same request, and reports whether there is one.
// A second run would send every step again, just when the first has shown that steps are slow.
func (d *Driver) join(who identity, req *api.Request, done func(*api.Response)) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	key := keyOf(who, req)
	waiting, running := d.running[key]
	if running {
		d.running[key] = append(waiting, done)
	}
	return running
}

// expectCopies lets copies join a request. The function that it returns answers them all.
func (d *Driver) expectCopies(who identity, req *api.Request, done func(*api.Response)) func(*api.Response) {
	d.mu.Lock()
	defer d.mu.Unlock()
	key := keyOf(who, req)
	if _, running := d.running[key]; running {
		return done // The two arrived together.
	}
	d.running[key] = nil
	return func(answer *api.Response) {
		d.mu.Lock()
		waiting := d.running[key]
		delete(d.running, key)
		d.mu.Unlock()
		for _, copyDone := range waiting {
			copyDone(proto.CloneOf(answer))
		}
		done(answer)
	}
}
