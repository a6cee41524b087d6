package state

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"tallybrook.example/leasekeeper/internal/admission"
	"tallybrook.example/leasekeeper/internal/rules/batch"
)

// A request reports to its pacer after each slice of this many keys or bytes, live or deleted.
const sliceKeys, sliceBytes = 256, 64 << 10

// weighEvery is how many deleted keys in a row are passed before their bytes are counted.
const weighEvery = 8

// Pacer is told of a request's work as it runs, and stops it by returning an error.
type Pacer interface {
	Proceed(admission.Work) error
}

// WritePacer is also asked, once a write has run, whether its ID may keep its result.
type WritePacer interface {
	Pacer
	Keep(keptBytes, freedBytes int) error
}

// meter counts one request's work. The zero value counts nothing.
type meter struct {
	pacer Pacer
	work  admission.Work
	// evaluator is the one that runs the request.
	evaluator *batch.Evaluator
	// The next slice ends at either of these totals.
	keysDue, bytesDue int
	// stopped is the pacer's error.
	stopped error

	// options makes Pebble call meet. It is kept from one request to the next.
	options pebble.IterOptions
	// it is set during a walk. run counts the keys met since its last live one, and weighed
	// is how many of the iterator's bytes have been counted.
	it           *pebble.Iterator
	run, weighed int
	// limit is where Pebble pauses the walk. It lies beyond every key, until meet moves it.
	limit [1]byte
	// littered is the walk that passed the most deleted keys, and litter what that cost.
	littered extent
	litter   int
}

func (m *meter) start(pacer Pacer, evaluator *batch.Evaluator) {
	m.pacer, m.work, m.stopped, m.litter = pacer, admission.Work{}, nil, 0
	m.evaluator, m.keysDue, m.bytesDue = evaluator, sliceKeys, sliceBytes
}

// stop ends the request, and tells of the deleted keys that it passed.
func (m *meter) stop(s *sweeps) {
	if m.pacer, m.stopped = nil, nil; m.litter > 0 {
		s.note(m.littered, waste(m.work))
	}
}

// count takes a live key of the given size with its value.
func (m *meter) count(bytes int) error {
	m.work.Keys++
	m.work.Bytes += bytes
	return m.check()
}

func (m *meter) check() error {
	keys, bytes := m.work.Keys+m.work.DeletedKeys, m.work.Bytes+m.work.DeletedBytes
	if (keys >= m.keysDue || bytes >= m.bytesDue) && m.pacer != nil && m.stopped == nil {
		m.keysDue, m.bytesDue = keys+sliceKeys, bytes+sliceBytes
		m.work.Held = m.evaluator.Held()
		m.stopped = m.pacer.Proceed(m.work)
	}
	return m.stopped
}

// withCursor is the function of that name, with a cursor whose walks are counted.
func (m *meter) withCursor(r pebble.Reader, use func(*cursor) error) error {
	if m.pacer == nil {
		return withCursor(r, use)
	}
	if m.options.SkipPoint == nil {
		m.options = iterOptions
		m.options.SkipPoint = m.meet
	}
	it, err := r.NewIter(&m.options)
	if err != nil {
		return err
	}
	m.weighed = 0
	err = use(&cursor{it: it, meter: m})
	return cmp.Or(it.Close(), err)
}

// meet is called by Pebble for each key that it comes to, and skips none. One step of an
// iterator passes any number of deleted keys, and this is the only way to learn of them as it
// does. Pebble compares each key with the limit, so moving the limit ends the step.
func (m *meter) meet([]byte) bool {
	// The first may be live, and a reverse step also looks at the key after its own.
	if m.run++; m.run <= 2 || m.it == nil {
		return false
	}
	if m.work.DeletedKeys++; m.run%weighEvery == 0 && m.stopped == nil {
		if m.weigh(); m.check() != nil {
			m.limit[0] = ^m.limit[0]
		}
	}
	return false
}

// weigh counts as deleted all that the iterator has read and the walk has not visited.
func (m *meter) weigh() (covered int) {
	stats := m.it.Stats().InternalStats
	if read := int(stats.KeyBytes + stats.ValueBytes); read > m.weighed {
		m.work.DeletedBytes += read - m.weighed
		m.weighed = read
	}
	return int(stats.PointsCoveredByRangeTombstones)
}

func (m *meter) walk(it *pebble.Iterator, x extent, reverse bool, visit func(key, value []byte) (bool, error)) error {
	before, stats := m.work, it.Stats().InternalStats
	m.it, m.run, m.weighed = it, 0, int(stats.KeyBytes+stats.ValueBytes)
	err := m.step(x, reverse, visit)
	// Pebble does not show meet the keys under a deletion of a span, which it mostly seeks past.
	m.work.DeletedKeys += m.weigh() - int(stats.PointsCoveredByRangeTombstones)
	m.it = nil
	if litter := waste(m.work) - waste(before); m.work.DeletedKeys-before.DeletedKeys >= weighEvery && litter > m.litter {
		m.littered, m.litter = extent{append(m.littered.lo[:0], x.lo...), append(m.littered.hi[:0], x.hi...)}, litter
	}
	return cmp.Or(err, it.Error(), m.check())
}

func (m *meter) step(x extent, reverse bool, visit func(key, value []byte) (bool, error)) error {
	seek, next, from := (*pebble.Iterator).SeekGEWithLimit, (*pebble.Iterator).NextWithLimit, x.lo
	if m.limit[0] = 0xff; reverse {
		seek, next, from, m.limit[0] = (*pebble.Iterator).SeekLTWithLimit, (*pebble.Iterator).PrevWithLimit, x.hi, 0
	}
	for at := seek(m.it, from, m.limit[:]); at == pebble.IterValid; at = next(m.it, m.limit[:]) {
		value, err := m.it.ValueAndErr()
		if err != nil {
			return err
		}
		size := len(m.it.Key()) + len(value)
		m.run, m.weighed = 0, m.weighed+size
		if err := m.count(size); err != nil {
			return err
		}
		if more, err := visit(m.it.Key(), value); !more || err != nil {
			return err
		}
	}
	return nil
}
