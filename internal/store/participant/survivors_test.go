package participant

import "testing"

func TestSurvivorsAreNotTakenFromUnderAnOpenPart(t *testing.T) {
	h := newHolder(t)
	h.runs(h.prepareIn("b}", -1))
	h.runs(h.request(`then_ops{import{loss{start:"c}" end:"c~" lost:true take_survivors:true}}}`))
	h.waits(h.request(`then_ops{import{loss{start:"b}" end:"b~" lost:true take_survivors:true}}}`))
}
