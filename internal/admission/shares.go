package admission

// shares counts memory that unary calls hold, by their callers.
type shares struct {
	total    int64
	byCaller map[CallerID]int64
}

// limitFor returns how much all callers together may hold, if this one is to be given more.
//
// The spare room beyond limit is for callers that hold under an eighth of limit. Each may take only
// a fifth of what is left of it, so however many flood the node, some remains for one that does not.
func (s *shares) limitFor(id CallerID, limit, spare int64) int64 {
	if held := s.byCaller[id]; held < limit/8 {
		return limit + max(spare-4*held, 0)
	}
	return limit
}

// entitled reports whether a call of the given size needs no room. Each connection may always
// have one small call, which takes less memory than the connection itself.
func (s *shares) entitled(id CallerID, bytes int64) bool {
	return bytes < largeRequest && s.byCaller[id] == 0
}

func (s *shares) add(id CallerID, bytes int64) {
	if s.byCaller == nil {
		s.byCaller = map[CallerID]int64{}
	}
	s.total += bytes
	if s.byCaller[id] += bytes; s.byCaller[id] == 0 {
		delete(s.byCaller, id)
	}
}
