package admission

// shares counts memory that unary calls hold, by their callers.
type shares struct {
	total    int64
	byCaller map[CallerID]int64
}

// limitFor returns limit, with spare added for a caller that holds under an eighth of it. So
// one that floods the node, or sends slowly, cannot shut all others out.
func (s *shares) limitFor(id CallerID, limit, spare int64) int64 {
	if s.byCaller[id] < limit/8 {
		return limit + spare
	}
	return limit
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
