package node

import (
	"context"
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"sync"
	"time"

	"tallybrook.example/leasekeeper/internal/cluster/membership"
	"tallybrook.example/leasekeeper/internal/cluster/system"
	"tallybrook.example/leasekeeper/internal/gateway/server"
	"tallybrook.example/leasekeeper/internal/net/framed"
	"tallybrook.example/leasekeeper/internal/node/datadir"
	"tallybrook.example/leasekeeper/internal/ops/audit"
	"tallybrook.example/leasekeeper/internal/ops/guard"
	"tallybrook.example/leasekeeper/internal/ops/security"
	"tallybrook.example/leasekeeper/internal/ops/traffic"
	"tallybrook.example/leasekeeper/internal/rules/auth"
)

// auditDir is the folder of the audit log, in the data directory.
const auditDir = "audit"

// postGuard must come before the node takes a connection.
func (p *process) postGuard() {
	log := audit.New(audit.Config{FS: p.cfg.FS, Dir: p.cfg.FS.PathJoin(p.cfg.Dir, auditDir), Node: p.advertise, Logger: p.log})
	p.guarded = security.NewLocal(p.keyring, log)
	p.guard = guard.New(p.keyring, log, p.guarded.Meter, p.informed)
	if p.keyring != nil {
		p.keyring.Refused = p.guard.RefusedConnection
	}
}

// informed reports whether the node knows of every revocation that it may have missed.
func (p *process) informed() bool { return p.blank.Load() || p.guarded.Informed() }

// loadRevoked does not wait for the data directory to be opened, since the HTTP port serves before that.
func (p *process) loadRevoked() {
	data, err := datadir.Peek(p.cfg.FS, p.cfg.Dir, datadir.RevokedFile)
	if err == nil {
		err = p.guarded.Revocations.Load(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.log.Error("the node's list of revoked certificates is lost, so it will ask the other nodes", "error", err)
	}
	p.guard.RevocationsLoaded()
}

// keepGuardsFiles saves the revoked keys and the audit log until the returned function is called.
// The data directory must be open for all that time.
func (p *process) keepGuardsFiles() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var work sync.WaitGroup
	work.Go(func() { p.guarded.Log.Run(ctx) })
	work.Go(func() { p.saveRevoked(ctx) })
	work.Go(func() {
		for system.Pause(ctx, traffic.Window) {
			p.guarded.Meter.Turn(time.Now())
		}
	})
	return func() {
		cancel()
		work.Wait()
	}
}

// saveRevoked lets the node refuse those certificates after a restart, before it has reached any other.
func (p *process) saveRevoked(ctx context.Context) {
	revoked := p.guarded.Revocations
	for {
		select {
		case <-revoked.Grown():
		case <-ctx.Done():
			return
		}
		for failures := 0; ; failures++ {
			err := revoked.Save(func(list []byte) error { return p.dir.Write(datadir.RevokedFile, list) })
			if err != nil && failures == 0 {
				p.log.Warn("cannot save the list of revoked certificates, and will retry", "error", err)
			}
			if err == nil || !system.Pause(ctx, saveEvery) {
				break
			}
		}
	}
}

// withCaller returns the context of a client's connection for frames.
func (p *process) withCaller(ctx context.Context, conn *framed.Conn) context.Context {
	var secured *tls.ConnectionState
	_ = conn.Vet(func(_ net.Addr, state tls.ConnectionState) error { // It fails only if this function does.
		secured = &state
		return nil
	})
	return auth.WithCaller(ctx, p.guard.Identify(conn.RemoteAddr().String(), secured))
}

func (m *member) newSecurity() *security.Service {
	return security.New(security.Config{
		Node: m.id.Node, Local: m.guarded, Nodes: func() []membership.Node { return m.tracker.View().Nodes },
		Conn: m.transport.ControlConn, Do: m.router.Do, Pace: m.pace(), OnCurrent: m.marker.NoteInformed,
	})
}

// signer returns nil without TLS.
func (p *process) signer() server.Signer {
	if p.keyring == nil {
		return nil
	}
	return p.keyring
}
