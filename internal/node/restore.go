package node

import (
	"tallybrook.example/leasekeeper/internal/backup"
	"tallybrook.example/leasekeeper/internal/store"
)

// closed says why clients must be kept out, or "" if they need not.
func (m *member) closed() string {
	switch rules := &m.tracker.View().Rules; {
	case rules.Restore.Unfinished:
		return "the cluster holds only part of a backup: wait for 'leasekeeper restore', or repeat it if it has stopped"
	case rules.Version == 0:
		return "the node has lost its cache, and has yet to read the placement range"
	}
	return ""
}

// shownStore is the store as probes and operators see it.
type shownStore struct {
	*store.Store
	closed func() string
}

func (s shownStore) Status() store.Status {
	status := s.Store.Status()
	if why := s.closed(); why != "" {
		status.NotReady = why
	}
	return status
}

func (m *member) shown() shownStore { return shownStore{m.store, m.closed} }

func (m *member) newBackupService() *backup.Service {
	return backup.NewService(backup.Node{Cluster: m.id.Cluster, Members: m.tracker, Export: m.store.Export, Do: m.router.Do})
}
