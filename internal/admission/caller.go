package admission

// CallerID names the connection by which a request came to the cluster. A node sends all its
// callers' requests through one stream to each holder, so a client can have many. Two
// connections that get the same ID only share their turns.
type CallerID uint32

// caller is the part of a client's requests that have one CallerID.
type caller struct {
	id CallerID
	// tickets counts its requests, queued or not, and held is their memory.
	tickets int
	held    [classes]int64
	lanes   [classes]lane
	// open counts those that take room in its window.
	open int
}

// callers has those of a client's callers that have a request.
type callers struct {
	// usual saves a client that has only one from using the map.
	usual  caller
	others map[CallerID]*caller
}

// join counts a request of the given caller, until leave.
func (cs *callers) join(id CallerID) *caller {
	c := cs.others[id]
	switch {
	case c != nil:
	case cs.usual.id == id || cs.usual.tickets == 0:
		c, cs.usual.id = &cs.usual, id
	default:
		if cs.others == nil {
			cs.others = map[CallerID]*caller{}
		}
		c = &caller{id: id}
		cs.others[id] = c
	}
	c.tickets++
	return c
}

func (cs *callers) leave(c *caller) {
	if c.tickets--; c.tickets == 0 {
		delete(cs.others, c.id)
	}
}

// lane is one caller's queue for one class. It is in its flow's lanes while it is not empty.
type lane struct {
	first, last *Ticket
	next        *lane
}

func (l *lane) pop() *Ticket {
	t := l.first
	l.first, t.next = t.next, nil
	return t
}

// lanes is a queue of tickets in which callers take turns.
type lanes struct{ turn, last *lane }

// first returns the ticket that pop would, or nil.
func (ls *lanes) first() *Ticket {
	if ls.turn == nil {
		return nil
	}
	return ls.turn.first
}

func (ls *lanes) push(l *lane, t *Ticket) {
	if l.first == nil {
		l.first = t
		ls.enter(l)
	} else {
		l.last.next = t
	}
	l.last = t
}

func (ls *lanes) pop() *Ticket {
	l := ls.turn
	ls.turn, l.next = l.next, nil
	t := l.pop()
	ls.enter(l)
	return t
}

// enter gives l the last turn, unless it is empty.
func (ls *lanes) enter(l *lane) {
	switch {
	case l.first == nil:
	case ls.turn == nil:
		ls.turn, ls.last = l, l
	default:
		ls.last.next, ls.last = l, l
	}
}

// dropWhile takes tickets from the front of each lane for as long as drop reports true.
func (ls *lanes) dropWhile(drop func(*Ticket) bool) {
	next := ls.turn
	for ls.turn = nil; next != nil; {
		l := next
		next, l.next = l.next, nil
		for l.first != nil && drop(l.first) {
			l.pop()
		}
		ls.enter(l)
	}
}
