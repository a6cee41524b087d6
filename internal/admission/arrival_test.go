package admission

import "testing"

func TestAConnectionThatFillsTheRoomForLargeCallsLeavesSomeForOthers(t *testing.T) {
	const put = 1 << 20
	c := New(Config{Memory: minBudget})
	var held []*Arrival
	fill := func(port int) (admitted int) {
		for ; ; admitted++ {
			call := c.Arrive(CallerID(port))
			if !call.Claim(put) {
				return admitted
			}
			held = append(held, &call)
		}
	}
	if loader, other := fill(1), fill(2); loader < minBudget/4/put || other == 0 {
		t.Errorf("the first connection got %d calls in, and the second %d", loader, other)
	}
	for port := range 100 {
		fill(3 + port)
	}
	if len(held)*put > minBudget*3/8+put {
		t.Errorf("many connections got %d calls in", len(held))
	}
	for _, call := range held {
		call.End()
	}
	if pool := &c.memory.arrivals.large; pool.total != 0 || len(pool.byCaller) != 0 {
		t.Errorf("%d bytes are still counted, for %d connections", pool.total, len(pool.byCaller))
	}
}
