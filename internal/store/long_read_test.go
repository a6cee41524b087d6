package store

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/api"
	"tallybrook.example/leasekeeper/internal/admission"
)

// idleJob stands for a request that the test runs by hand.
type idleJob struct{}

func (idleJob) Run()                      {}
func (idleJob) Refuse(*admission.Refusal) {}

func TestALongReadThatMakesProgressIsNotAStalledDisk(t *testing.T) {
	c, holder := newCluster(t, voters(3)...)
	var ticket admission.Ticket
	reader := holder.Server.Admission().NewClient(nil)
	if refused := reader.Add(&ticket, idleJob{}, &api.Request{Space: api.Space_SPACE_SYSTEM}, reader.Now()); refused != nil {
		t.Fatal(refused)
	}
	holder.Server.Counts.ReadsStarted.Add(1)
	for range 150 {
		c.must(ticket.Proceed(admission.Work{}))
		if c.advance(100 * time.Millisecond); !holder.serving() {
			t.Fatal("the holder lost its lease to a read that was making progress")
		}
	}
	c.await("a read that has stopped to cost the lease", func() bool { return !holder.serving() })
}
