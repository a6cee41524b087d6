package proofmodel

// operate takes an operator's steps. Every word that the operator gives is true.
func (m *Model) operate(from *world, visit visitor) {
	for i := range from.p {
		if from.confirms < m.Confirms && (from.running &^ from.rebooted).has(i) && (!m.Copy || m.voter(i) != only(0)) {
			w := *from
			w.confirms++
			w.boot(i, w.p[i].disk)
			w.confirmed |= only(i)
			visit(w, step{"A reboots, and is confirmed", i, 0, 0})
		}
	}
	switch {
	case !m.Move:
	case !from.running.has(extra):
		m.move(from, visit)
	case !from.running.has(0):
		w := *from
		w.running |= only(0)
		visit(w, step{"A starts again on its old machine, which has kept its marker", 0, 0, 0})
	}
}

// move is one step, since neither directory takes part until the copy has its witnesses.
func (m *Model) move(from *world, visit visitor) {
	const peers = oldVoters & newVoters
	for witnesses := range peers + 1 {
		if witnesses != peers && (m.Flaw != ConfirmUnseenCopies || witnesses.has(0) || witnesses.size() != 2) {
			continue
		}
		w := *from
		w.p[0] = process{disk: w.p[0].disk}
		w.running &^= only(0)
		w.boot(extra, w.p[0].disk)
		w.confirmed |= only(extra)
		for i := range w.p {
			w.p[i].sawCopy = witnesses.has(i)
		}
		visit(w, step{"A is moved to B, which N peers see, and is confirmed", 0, extra, uint8(witnesses.size())})
	}
}

// refuses reports whether process i knows that j has been replaced.
func (w *world) refuses(i, j int) bool { return j == 0 && w.p[i].sawCopy }
