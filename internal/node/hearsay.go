package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"

	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/transport"
	"tallybrook.example/leasekeeper/internal/node/datadir"
)

// needsHearsay outlasts this node's own doubts, since the witness of a restored disk may return at any time.
func (m *member) needsHearsay() bool {
	return m.store.Lifecycle.MayFork() || m.store.Lifecycle.LatestTrust() != 0
}

// loadHearsay does without a file that is damaged. Other nodes have met the same peers.
func (m *member) loadHearsay() (shown []transport.Shown) {
	data, err := m.dir.Read(datadir.HearsayFile)
	if err == nil {
		err = json.Unmarshal(data, &shown)
	}
	if err == nil {
		return shown
	}
	if !errors.Is(err, fs.ErrNotExist) {
		m.log.Warn("the record of the peers' starts is lost, and will be made again", "file", datadir.HearsayFile)
	}
	return nil
}

// saveHearsay lets the node tell of a restored disk that it worked with, after that has gone and the node has restarted.
func (m *member) saveHearsay(ctx context.Context) {
	var saved []transport.Shown
	system.Repeat(ctx, m.log, "recording the peers' starts", datadir.PulseEvery, func(context.Context) error {
		if !m.needsHearsay() {
			return nil
		}
		shown := m.transport.Shown()
		if slices.EqualFunc(shown, saved, func(a, b transport.Shown) bool { return a.Node == b.Node && slices.Equal(a.History, b.History) }) {
			return nil
		}
		data, err := json.Marshal(shown)
		if err != nil {
			return err
		}
		if err := m.dir.Write(datadir.HearsayFile, data); err != nil {
			return err
		}
		saved = shown
		return nil
	})
}
