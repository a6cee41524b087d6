package health

import (
	"testing"
	"time"

	"tallybrook.example/leasekeeper/internal/base/clock"
)

func TestDiskProgress(t *testing.T) {
	for _, c := range []struct {
		name string
		work func(*Disk)
		want clock.Mono
	}{
		{"only syncs", func(*Disk) {}, 100},
		{"a commit is stuck", func(d *Disk) { d.Applying(10) }, 10},
		{"it has finished", func(d *Disk) { d.Applying(10); d.Applying(0) }, 100},
		{"reads are stuck, and more pile up", func(d *Disk) { d.Reading(5, 4, 10); d.Reading(9, 4, 20) }, 10},
		{"reads are always pending, and some finish", func(d *Disk) { d.Reading(5, 4, 10); d.Reading(9, 8, 20) }, 20},
		{"they all have", func(d *Disk) { d.Reading(5, 4, 10); d.Reading(5, 5, 20) }, 100},
	} {
		var d Disk
		c.work(&d)
		d.Synced(99, 100)
		if d.Progress() != c.want {
			t.Errorf("%s: got %d", c.name, d.Progress())
		}
	}
	if new(Disk).Quiet(1) < Silence {
		t.Error("a disk that has never synced counts as working")
	}
}

func TestOnlySlowSyncsThatKeepComingMakeADiskSlow(t *testing.T) {
	for _, c := range []struct {
		name string
		// Each slow sync is followed by so many quick ones.
		slow  time.Duration
		quick int
		want  bool
	}{
		{"just quick enough", slowSync - 1, 0, false},
		{"every sync is slow", slowSync, 0, true},
		{"a pause now and then", 500 * time.Millisecond, 100, false},
	} {
		d, now := Disk{}, start
		sync := func(took time.Duration) {
			d.Synced(now, now.Add(took))
			now = now.Add(took)
		}
		for range 50 {
			for range c.quick {
				sync(slowSync / 10)
			}
			sync(c.slow)
		}
		if d.Slow() != c.want {
			t.Errorf("%s: slow is %t", c.name, !c.want)
		}
	}
}

func TestAgree(t *testing.T) {
	const limit, hour = clock.Wall(maxDisagreement), clock.Wall(time.Hour)
	for _, c := range []struct {
		name  string
		peers []clock.Wall // ours reads zero
		want  Agreement
	}{
		{"one peer cannot say who is wrong", []clock.Wall{hour}, Agreement{}},
		{"one wrong peer", []clock.Wall{hour, 1}, Agreement{Median: 1, Known: true}},
		{"half are far", []clock.Wall{hour, 1, hour, 2}, Agreement{Median: 2, Known: true}},
		{"at the limit", []clock.Wall{limit, limit}, Agreement{Median: limit, Known: true}},
		{"behind", []clock.Wall{limit + 1, limit + 1}, Agreement{Median: limit + 1, Known: true, Astray: true}},
		{"ahead", []clock.Wall{-hour, -hour, 0}, Agreement{Median: -hour, Known: true, Astray: true}},
	} {
		if got := Agree(0, c.peers); got != c.want {
			t.Errorf("%s: got %+v", c.name, got)
		}
	}
}

func TestBulkWritesExcuseSlowSyncsForAWhile(t *testing.T) {
	var d Disk
	for _, c := range []struct {
		name  string
		at    time.Duration
		bytes int
		want  time.Duration
	}{
		{"an ordinary sync", 0, bulkSync - 1, 0},
		{"a bulk one", 0, bulkSync, Silence - UsualTimeout},
		{"one that may wait behind its flush", wellAfter - 1, 1, Silence - UsualTimeout},
		{"a later one", wellAfter, 1, 0},
	} {
		if got := d.Syncing(c.bytes, start.Add(c.at)); got != c.want {
			t.Errorf("%s is overdue after %v, want %v", c.name, got, c.want)
		}
	}
}
