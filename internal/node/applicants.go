package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"sync"

	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/net/peerpb"
	"tallybrook.example/leasekeeper/internal/node/datadir"
)

// applicants remembers the directories that wait to succeed the node that they were. A recovery must
// not go on without their files just because one is down for a moment, even if every node has restarted.
type applicants struct {
	// mu is held while the file is read or written.
	mu sync.Mutex
	// addrs is by the node that each directory was. It is nil until the file has been read.
	addrs map[uint32]string
	// unsaved means that the file may lack some of them.
	unsaved bool
}

// savedApplicants is the file's content.
type savedApplicants struct {
	// At is the address of the node that wrote it. Elsewhere it may be a copy, which must not lead a
	// recovery to its original's peers. So there it tells who has waited, with empty addresses.
	At    string            `json:"at"`
	Addrs map[uint32]string `json:"addrs"`
}

// noteApplicant remembers the caller, if it waits for a new ID in this directory's cluster.
func (p *process) noteApplicant(hello *peerpb.HelloRequest) {
	if hello.GetReplaces() == 0 || hello.GetCluster() != p.dir.Identity().Cluster {
		return
	}
	p.applicants.mu.Lock()
	defer p.applicants.mu.Unlock()
	addrs := p.loadApplicants()
	if addrs[hello.GetReplaces()] != hello.GetAddr() {
		addrs[hello.GetReplaces()], p.applicants.unsaved = hello.GetAddr(), true
	}
	if err := p.saveApplicants(); err != nil {
		p.log.Warn("cannot save which nodes wait for a new ID", "error", err)
	}
}

// keepApplicants repeats a save that has failed, since the waiter may not call again.
func (p *process) keepApplicants(ctx context.Context) {
	system.Repeat(ctx, p.log, "saving which nodes wait for a new ID", saveEvery, func(context.Context) error {
		p.applicants.mu.Lock()
		defer p.applicants.mu.Unlock()
		return p.saveApplicants()
	})
}

// saveApplicants needs the applicants' mutex.
func (p *process) saveApplicants() error {
	if !p.applicants.unsaved {
		return nil
	}
	data, err := json.Marshal(savedApplicants{p.advertise, p.applicants.addrs})
	if err == nil {
		err = p.dir.Write(datadir.ApplicantsFile, data)
	}
	p.applicants.unsaved = err != nil
	return err
}

func (p *process) listApplicants() map[uint32]string {
	p.applicants.mu.Lock()
	defer p.applicants.mu.Unlock()
	return maps.Clone(p.loadApplicants())
}

// loadApplicants needs the applicants' mutex.
func (p *process) loadApplicants() map[uint32]string {
	if p.applicants.addrs != nil {
		return p.applicants.addrs
	}
	p.applicants.addrs = map[uint32]string{}
	var saved savedApplicants
	data, err := p.dir.Read(datadir.ApplicantsFile)
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.log.Warn("cannot read which nodes waited for a new ID", "error", err)
	}
	for was, addr := range saved.Addrs {
		if saved.At != p.advertise {
			addr = ""
		}
		p.applicants.addrs[was] = addr
	}
	return p.applicants.addrs
}
