package crypt

import (
	"slices"
	"sync"
)

// names keeps the one rewrite that may be under way from undoing what the files' users do.
// A user waits for it only while the very file that it wants is being replaced.
type names struct {
	mu sync.Mutex
	// open has the handles of each name, and busy counts the calls on it that have not returned.
	open map[string][]*file
	busy map[string]int

	// copying is the name that is being rewritten, and changed means that its copy may be out of date.
	copying string
	changed bool
	// replacing is closed once the copy has taken the file's place, and is nil until it starts to.
	replacing chan struct{}
	// failure means that a crash might bring a replaced file back, so that no write is safe.
	failure error
}

// await needs mu. The function returns the names afresh after each wait.
func (n *names) await(wanted func() []string) {
	for n.replacing != nil && slices.Contains(wanted(), n.copying) {
		done := n.replacing
		n.mu.Unlock()
		<-done
		n.mu.Lock()
	}
}

// begin comes before a call on the names, and end after it.
func (n *names) begin(names ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.await(func() []string { return names })
	for _, name := range names {
		n.busy[name]++
	}
}

// beginWrite is begin for the name that f now has.
func (n *names) beginWrite(f *file) (name string, _ error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.await(func() []string { return []string{f.name} })
	if n.failure == nil {
		n.busy[f.name]++
	}
	return f.name, n.failure
}

func (n *names) end(changed bool, names ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, name := range names {
		if n.busy[name]--; n.busy[name] == 0 {
			delete(n.busy, name)
		}
		n.changed = n.changed || changed && name == n.copying
	}
}

func (n *names) remember(f *file) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open[f.name] = append(n.open[f.name], f)
}

func (n *names) forget(f *file) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.await(func() []string { return []string{f.name} })
	if n.open[f.name] = slices.DeleteFunc(n.open[f.name], func(other *file) bool { return other == f }); len(n.open[f.name]) == 0 {
		delete(n.open, f.name)
	}
}

// move follows a rename. With an empty from, it follows the removal or replacement of to. Either way the
// handles that to had are of a file with no name, and must not be given a copy of its successor.
func (n *names) move(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, f := range n.open[to] {
		f.name = ""
	}
	delete(n.open, to)
	for _, f := range n.open[from] {
		f.name, n.open[to] = to, append(n.open[to], f)
	}
	delete(n.open, from)
}

func (n *names) startCopy(name string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.copying, n.changed = name, false
}

// startReplacing keeps the file's users out until finish, and returns their handles. It reports false if the copy is useless.
func (n *names) startReplacing() ([]*file, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.changed || n.busy[n.copying] > 0 {
		return nil, false
	}
	n.replacing = make(chan struct{})
	return slices.Clone(n.open[n.copying]), true
}

func (n *names) fail(err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.failure = err
}

func (n *names) finish() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.replacing != nil {
		close(n.replacing)
	}
	n.copying, n.replacing = "", nil
}
