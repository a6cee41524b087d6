package sim

import (
	"errors"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
	"tallybrook.example/leasekeeper/internal/rules/feed"
	"tallybrook.example/leasekeeper/internal/store/changes"
)

// feed is the command of that name. All but start are about the latest consumer.
func (s *script) feed(args []string) {
	if args[0] == "start" {
		s.newConsumer()
		return
	}
	switch c := s.consumers[len(s.consumers)-1]; args[0] {
	case "stop":
		c.stop()
	case "resume":
		c.resume()
	case "marks":
		before := c.judge.Marks
		s.advance(duration(args[1]))
		s.say("marks come: %t", c.judge.Marks > before)
	case "lag":
		for end := s.now + duration(args[1]); s.now < end; s.advance(10 * time.Millisecond) {
			if mark := c.judge.Last(); clock.Timestamp(mark.Time) < clock.TimestampOf(epoch.Add(s.now-feed.DefaultLag)) {
				violated(0, "the last mark, %v, trails by over %v", mark, feed.DefaultLag)
			}
		}
	case "catch-up":
		s.catchUp(c)
	default:
		violated(0, "there is no command feed %s", args[0])
	}
}

// catchUp says whether the feed passes every write so far. One that ends is forgotten.
func (s *script) catchUp(c *consumer) {
	if c.insist(catchUpLimit, c.behind); c.ended == nil {
		s.say("the feed has caught up")
		return
	}
	s.consumers = s.consumers[:len(s.consumers)-1]
	s.say("the feed has ended: %v", errors.Unwrap(c.ended))
}

// dropHistory deletes the nodes' history, and restarts them.
func (s *script) dropHistory(args []string) {
	for _, m := range s.some(args[0]) {
		m.process.store.Changes.Trim(changes.Retention{}, 0, 0)
		must(m.process.engine.Flush())
		m.kill()
		m.disk.recorded = nil
		m.start()
	}
}
